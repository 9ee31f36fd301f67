# A draft refused a frozen table that was named like a writer

**Found by** a model tester of recent fixes.

**How it showed.** A rank had the tables `node_type0` and `node_type1`, rewrote the second, and sealed again. `draft write` refused the first. It takes `cat_0` beside `cat_1`, and release `cb1553f8` takes both. `seal --as-is` gets past it.

**Cause.** `NamesAWriter` takes any name with a word such as `node`, `host` or `part` for a writer's, so the two tables count as one table's parts.

**Fix.** [The controller compares the parts that are sent](../exact-seals.md#evidence-in-place-of-names), and no name matters.

**Test.** `a_draft_with_a_frozen_table_that_is_named_like_a_writer` in `test_saves.py`.
