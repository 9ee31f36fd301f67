# A clone of one disk replaced a healthy cluster's rows

**Found by** a model tester. A staging cluster started from one replica's snapshot, accepted the loss of the others and published. When its controllers stopped, the live cluster served the test rows. CI had met [another way in](unstamped-copy-reaches-live-leader.md) by chance.

**Cause.** All three guards knew a clone only if it kept most of the live witnesses. Its nodes pushed their catalog to a live spare, and the live leader took it from there.

**Fix.** A node with a leader takes no other leader's catalog or notice from a caller. A node or a leader that hears one of a catalog's witness disks at another address takes that for a clone's.

**Test.** `NodeLeaseTest.ANodeWithALeaderTakesNoOtherLeadersCatalogFromACaller`, `NorDoesOneThatHearsTheSameDiskElsewhere`, `CopyOfASingleDisk.*`.

**Cost.** With no leader, news that a witness has moved can take 10 s longer. [The decision](../histories-that-look-alike.md) has the options, and what is left.
