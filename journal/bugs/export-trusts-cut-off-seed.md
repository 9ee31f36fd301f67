# An export saved a withdrawn version on a cut-off seed's word

**Found by** a model tester of the operator's tools. The only seed that answered was cut off from the other servers. 15 s after a rollback, `lookup` read the new version and `export` saved the old.

**Cause.** `NodeProbe` took the newest view of the configured seeds and routers, and asked nobody else. `explain`, `clients` and a leaderless `status` share it.

**Fix.** It then asks up to 16 other nodes of that view, drawn at random, and takes the newest. Reading the seed's health would save the calls, but a node takes seconds to notice a cut.
The controllers are not asked, since these commands must be quick without them.

**Cost.** One more round of calls, which takes 2 s if one of those nodes is silent. That node is not waited for again.

**Test.** `NodeProbe.AsksOtherNodesThanItsSeedsForANewerView`.
