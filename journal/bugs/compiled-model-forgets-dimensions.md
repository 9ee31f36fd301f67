# A compiled model forgot its dimensions

**Found by** a model tester. After a narrower table was published, a batch of a new size made the model score with it, and fail after the rollback.

**Cause.** Each compilation asked again, since a compiler does not let a module change.

**Fix.** The first answer is kept outside the module, under an identity on which the compiled graph is guarded.

**Test.** `test_compiling_or_exporting_fixes_the_dimensions`.

At first [equal modules could not share a graph](ninth-compiled-module-fails.md).
