# A flipped bit in `_metadata` raised a bare `TypeError`

**Found by** a model tester who attacked [the new reader of footers](parquet-footer-aborts-trainer.md), with one flip of 4,500. A size had another type, which failed only when the row groups were sorted.

**Fix.** Counts and sizes must be integers as they are read. **Test.** `test_a_size_of_another_type_in_the_summary_is_refused`, in `tests/interfaces/test_python_parquet.py`.
