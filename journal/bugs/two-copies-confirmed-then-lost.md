# Nobody was told that a version had only two copies

**Found by** a model tester. A replica was down, no node could park its copy, and the two other disks were then lost.

**Cause.** A publish is confirmed at two copies when no node can take a third. The third was made only when the replica returned or lost its seat.

**Fix.** The commit's answer has a warning, which every publisher shows. `SheafTooFewCopies` alerts. The leader parks the third as soon as any node can take it.

**Test.** `Durability.APublisherHearsOfTwoCopiesAndTheThirdIsMadeOnceANodeCanTakeIt`.

**Open.** Losing both disks first still loses the version. [Refusing the publish](../whole-copies.md) was tried, and lets one dead replica stop all publishing. `test_a_version_outlasts_two_disks_although_the_third_replica_was_away` is expected to fail.
