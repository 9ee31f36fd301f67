# A cut between controllers and nodes used up a version's grace

**Found by** a model tester of the core, as a sibling of [stalled-save-uses-up-grace](stalled-save-uses-up-grace.md). The controllers lost the nodes for 12 s just after a publish was saved. The displaced version was retired less than a second after readers first saw its successor.

**Cause.** The grace ran from the save, also while no node could hear of it.

**Fix.** It starts again after any 2 s in which the leader did no upkeep, as it does after an election. That covers a leader without proof, and a paused one.

**Wrong guess.** Timing the gap inside `Retention` failed a test that rightly calls it seconds apart. It is the leader that knows how often it calls.

**Test.** `Retention.TimeWithoutProofUsesUpNoGrace`.
