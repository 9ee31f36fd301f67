# A draft refused an older step whose folder was named by its number

**Found by** a model tester of recent fixes.

**How it showed.** The saves `100/rank0` and `200/rank0` lay below one folder, which was sealed after each. `draft write` refused the first. It takes `step100/rank0`, and release `cb1553f8` takes both. `seal --as-is` gets past it.

**Cause.** `NamesAWriter` takes any number of up to five digits for a writer's, so the two steps count as ranks of one save.

**Fix.** [The controller compares the parts that are sent](../exact-seals.md#evidence-in-place-of-names), and no name matters.

**Test.** `a_draft_of_an_older_step` in `test_saves.py`.
