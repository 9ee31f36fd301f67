# A masked scalar in a list counted as an ID

**Found by** a model tester. The first suspect was `np.ma.masked`, which was already refused, as a float. But `np.ma.masked_array(1, True)` was taken for the ID 1.

**Cause.** A list's items are converted one by one, and `operator.index` ignores a mask. **Fix.** An item that is an array gets the check that whole arrays get.

**Cost.** One type test for each item, except in a lookup's list of plain integers. **Test.** `test_a_masked_scalar_is_no_id`.
