# One empty part made the rest of a queue of deltas look left over

**Found by** a model tester of [the rule on saves](../exact-seals.md), which brought it. Another found that Parquet's `deleted=` for a second table did the same.

**Cause.** What came from memory dated the whole publish by its upload, which is later than the deltas that still wait.

**Fix.** An empty part, and a table with no rows and no seal, leave the date to the others.

**Cost.** A draft of several parts that are all empty counts as only just later than the change before.

**Test.** `a_queue_behind_a_draft_with_an_empty_part` and `a_queue_behind_parquet_with_another_tables_deletes` in `test_saves.py`.
