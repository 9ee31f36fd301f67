# A draft refuses an older step whose folder is named by its number (open)

**Found by** a model tester of recent fixes.

**How it showed.** The saves `100/rank0` and `200/rank0` lay below one folder, which was sealed after each. `draft write` refused the first. It takes `step100/rank0`, and release `cb1553f8` takes both. `seal --as-is` gets past it.

**Cause.** `NamesAWriter` takes any number of up to five digits for a writer's, so the two steps count as ranks of one save.

**Test.** `test_a_draft_takes_an_older_step_that_is_named_by_its_number` is expected to fail.
