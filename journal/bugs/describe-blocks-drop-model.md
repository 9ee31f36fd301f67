# Describing a model kept it from being dropped

**Found by** a model tester who attacked [the fix that caused it](describe-trusts-cut-off-router.md). **Cause.** Its lookup of no IDs counted as a read.

**Fix.** It asks for checksums, and servers count no such call without IDs. Other empty calls must count, since a reader with every row cached sends nothing else.

**Left.** A router with no lease asks its nodes, and they count that. It errs towards keeping the model. **Test.** `test_describing_a_model_is_no_read_of_it`.
