# Parquet ignored a contrary type

**Found by** a model tester. `dtype="float16"` published float32 in silence.

**Cause.** A bare type applied only to arrays, even if there were none.

**Fix.** Some table must have it, as for files.

**Test.** `test_a_type_may_not_contradict_parquet`.
