# Witnesses with no leader gave way to a clone of a dead node

**Found by** reading, and listed as beyond repair: the clone has accepted their loss, and looks like that node at a new address.

**Cause.** We had assumed that the two runs need different outcomes: to ignore the caller, or to take its catalog. Nodes whose loss was really accepted owe only a mark.

**Fix.** No node follows a caller's catalog that its witnesses do not bear out, or a notice with a witness at an address that it does not know.
If the caller has replaced most of its witnesses, the node abstains until a leader vouches for it or it gets a newer catalog. That deletes the count of how many witnesses had moved.

**Cost.** Such a clone marks a leaderless cluster's answers. Lost nodes whose controllers have moved too serve with a mark until a seed or their file leads them back.

**Tests.** `NodeLeaseTest.WitnessesWithNoLeaderDoNotGiveWay…` and `NorDoTheyFollowItsLeader`. The simulation's clones of a leaderless cluster had to have every witness, and may now have any disks.
`RecoveredCallerTest.NodesWhoseLossWasAcceptedGiveWay…` demanded the belief, and now demands a seed's word.

**Left.** A controller that has a copy of the catalog, and has heard no witness yet, looks like one that has moved. Nodes with no leader follow it, and it leads the live cluster with its rows. `RecoveredCallerTest.KnownGapItFollowsNoController…` shows it.
