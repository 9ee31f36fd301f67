# A draft refuses a frozen table that is named like a writer (open)

**Found by** a model tester of recent fixes.

**How it showed.** A rank had the tables `node_type0` and `node_type1`, rewrote the second, and sealed again. `draft write` refused the first. It takes `cat_0` beside `cat_1`, and release `cb1553f8` takes both. `seal --as-is` gets past it.

**Cause.** `NamesAWriter` takes any name with a word such as `node`, `host` or `part` for a writer's, so the two tables count as one table's parts.

**Test.** `test_a_draft_takes_a_frozen_table_that_is_named_after_a_node` is expected to fail.
