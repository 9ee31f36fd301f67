# A publish gave up on a third copy that was advancing

**Found by** a model tester. The spare needed 50 s, and the publish was confirmed after 30. It also settled after 16 refusals, though a 17th node had room.

**Cause.** A fixed limit on time, and one on the list of holders, where those that refused stayed.

**Fix.** [Only a whole copy counts](../whole-copies.md).

**Test.** `Durability.APublishWaitsForAThirdCopyAsLongAsThatAdvances`, and `Parking.GoesOnAfterSixteenRefusalsByNodesThatReportRoom`.
