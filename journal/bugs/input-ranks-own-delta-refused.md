# A rank's own delta was refused

**Found by** a model tester, with a delta of only `rank1-0.parquet` or `rank-1-of-2-part-0-of-1.npz`.

**Cause.** The rules on [a lone rank](parquet-lone-rank-is-whole.md) and on [a second total](input-two-totals-in-name.md) ran for deltas too, though a delta with IDs is right without the other ranks'.

**Fix.** Such a delta is exempt if it names just one rank. A table that names several must still have them all.

**Cost.** A delta that has lost all its ranks but one looks the same, and passes.

**Tests.** `test_so_it_may_under_two_totals` and `test_a_delta_may_be_one_writers_own`.
