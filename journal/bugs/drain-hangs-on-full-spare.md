# `drain` never returned when the only spare's disk filled

**Found by** a model tester of the operator's tools. It printed one line of progress, and no more.

**Cause.** [The earlier fix](drain-hangs-beside-dead-replica.md) named only a replica that was silent. A live one with a bad disk keeps its seat if no spare can take it, and never gets the copy.

**Fix.** It is named too, after the same wait, and the command ends with `unknown_outcome`. The drain goes on when the disk has room, or another spare comes.

**Test.** `Seating.StatusNamesTheSpareWhoseFullDiskADrainWaitsFor`.
