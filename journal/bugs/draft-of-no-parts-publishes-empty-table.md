# A draft of no parts published an empty table

**Found by** a model tester. `--parts 0` was accepted, every write was refused, and the commit succeeded. Another tester saw a new model's table published empty because no part wrote it.

**Cause.** The count had only an upper bound, and the rule on half the rows does not apply to a new model.

**Fix.** Only a draft that just drops tables may have no part. A table with no rows needs `--allow-shrink` if its predecessor's had some.

**Test.** `InputRecordsTest.ATableNeedsAPart` and `ANewModelsTableNeedsRowsIfItsPredecessorsHadSome`.
