# A nearly full replica that missed a delta of five rows never caught up

**Found by** a model tester. Its peers took further deltas, each with two copies. `cb1553f8` has it too.

**Cause.** A repair does not know how many rows differ, so it reserved a copy of the whole index: 9% more at 64 bytes a row, and a third at 4. The publish had reserved five pages.

**Fix.** That guess is reserved if it fits, and otherwise dropped. The seal's own allocations are checked against the limit anyway. The same holds for a publisher's delta of unknown size.
The tester proposed that the offer name the number of rows. That would make every peer compare the tables before it answers, and helps only once all are upgraded.

**Cost.** A patch of unknown size that really does not fit is refused at its seal, after its rows have come.

**Test.** `ASmallPatchOfUnknownSizeNeedsNoRoomForAWholeIndex`.
