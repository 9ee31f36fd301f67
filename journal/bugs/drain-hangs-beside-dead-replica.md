# `drain` never returned while another replica was down

**Found by** a model tester of the operator's tools. The drain took the only spare, and its node is released only once every replica has the version.

**Options.** Releasing it sooner would be undone, since a node keeps its copy while a replica lacks one. Refusing the drain would keep an operator from moving off a failing machine.

**Fix.** Once the dead replica has gone unreplaced for `replace_after_s`, the command names it and ends with `unknown_outcome`. The drain goes on when that node or a spare comes.

**Test.** `Seating.StatusNamesTheDeadReplicaThatADrainWaitsFor` and `DrainProgress.ItDoesNotWaitForADeadNode`.
