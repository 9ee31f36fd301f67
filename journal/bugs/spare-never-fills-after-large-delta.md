# After a large delta, an emptied replica needed more memory than before

**Found by** a model tester, who scripted [a known gap](repair-of-held-delta-needs-more-memory.md). After a delta of 80%, a wiped replica never refilled under its old limit.

**Cause.** A table that shared a quarter of its rows or less came whole, and so shared no memory.

**Fix.** It comes as a difference if a sample of 128 rows finds any in common. The quarter now only decides whether the transfer of a retired version is worth finishing.

**Cost.** A rebuild with a few unchanged rows is fetched without staging, which is slower. A share of about 1% can still be missed.

**Test.** `TwoTableRepairTest.HoldsNoMoreRowsThanItsPeerThoughADeltaHasChangedMostOfThem`.
