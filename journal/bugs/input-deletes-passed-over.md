# A tensor named `deleted` passed for a table

Found by a model tester of the input formats. With `--delta --table user`, a tensor named just `deleted` counted as another table, and its IDs stayed served. Now only a table with vectors owns a list.

The cause, the rule and its cost are in [bug-ids-in-settings.md](ids-in-settings.md). Test: "deletes of no table", "deletes in an archive of their own" in `test_trainer_outputs.py`.
