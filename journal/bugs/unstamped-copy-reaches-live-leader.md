# An unstamped copy reached the live leader before its `recover`

**Found by** CI at `66334794`, at a load average near 500. `test_by_assumption_a_lone_spare_takes_an_unstamped_copy_for_its_own` failed, because the spare refused the copy as another history.

**What the logs show.** The copy's leader made its cold start. 0.44 s later, and 12 ms before the copy's `recover`, the live leader logged "a shard node has a newer catalog" and took a new epoch.
From then on the copy's history no longer followed the spare's.

**Likely cause,** not reproduced. The live spare took the copy's first catalog and passed it on. `Proof::IsOfCopy` knows a copy only by a branch, and there is none until `recover`.

**Open.** A stamped restore has another cluster ID, and so lacks this window. The test was left as it is, and can fail again under such load.

**Since [fixed](unstamped-rehearsal-ruins-live-cluster.md).**
