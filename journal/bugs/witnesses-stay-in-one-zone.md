# One absence left most witnesses in one zone for good

**Found by** a model tester. In zones of 8, 2 and 2 nodes they went from 3, 2 and 2 to 6, 2 and 1.

**Cause.** With a node away no spread existed, the fallback took nine, and their count may not fall.

**Fix.** While every witness is live, the count may fall for a better spread. Keeping the fallback from raising it was rejected, since that would not mend a cluster which is already so. A new witness must also be fit for a duty.

**Test.** `Witnesses.AreSpreadAgainOnceASmallZonesNodeHasReturned`.
