# The drain of a stand-in was accepted with nowhere to go

Found by a model tester of moves. The only spare parked a dead replica's copy. Its drain was accepted, since it had no seat to hand over, and then
waited for ever. Being drained, it could not take the dead replica's seat either.

**Fix.** A parked copy is released when the shard's replicas all have theirs, so the drain is refused unless another fit spare could take the silent
seat.

**Test.** `Seating.AStandInIsDrainedOnlyIfAnotherSpareCanTakeTheSilentSeat`.
