# A bare type retyped real int16 arrays

**Found by** a model tester. With `dtype="bfloat16"`, counts of -3 beside a table of uint16 became NaNs.

**Cause.** Arrays had a weaker copy of the files' rule.

**Fix.** Among several arrays, integers are retyped only if all are uint16.

**Test.** `test_a_bare_type_retypes_no_signed_array_among_several`.
