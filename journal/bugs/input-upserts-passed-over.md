# A delta's rows passed for another table

Found by a model tester of the input formats. `--table user` matched `user.deleted` exactly, and passed over `module.user.ids` and its rows. Now a delta of deletes alone is refused beside any unread table with IDs, whatever that is called.

The cause, the rule and its cost are in [bug-ids-in-settings.md](ids-in-settings.md). Test: "a delta's rows under a longer name" in `test_trainer_outputs.py`.
