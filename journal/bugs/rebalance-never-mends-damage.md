# A rebalance that met a flipped bit never had it mended

**Found by** a model that attacked [the fix for exports](export-stops-at-damaged-replica.md). No row was wrong.

**How it showed.** With one live holder, every rebalance failed until the scrub or a lookup met the row.

**Cause.** The upload stopped at the damage, but did not note the copy for a check, as the other scans do.

**Fix.** It does. The next attempt scans the mended copy, under a new upload's name.

**Test.** `test_a_rebalance_has_the_damage_that_it_meets_mended`.
