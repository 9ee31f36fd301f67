# A delta had two copies beside a free spare

**Found by** a model tester. With a replica down, a delta was confirmed while the spare fetched its base. Two lost disks then lost it.

**Cause.** A holder in a long repair counted as a copy.

**Fix.** [Only a whole copy counts](../whole-copies.md).

**Test.** `Durability.APublishWaitsForAThirdCopyAsLongAsThatAdvances`.
