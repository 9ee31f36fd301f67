# A second restore stranded readers that the leader does not hear

**Found by** a model tester. After two restores with the same N, or a restore after `--accept-loss`, running clients and routers with no `controllers` key kept the earlier view, and their lookups failed. And once etcd was lost, a spare that was left from the first restore outranked the running cluster.

**Cause.** Readers order views by number and then by epoch. A restore drew its epoch, so the second was lower half of the time. Only a router's heartbeat corrected that, or a number that was too low.

**Fix.** The epoch is the leader's clock in seconds, times a million, plus a draw. And right after a restore, the leader also goes on above a number that readers have shown to the nodes, as it would have at the next draft.

| Option | Verdict |
|---|---|
| Nodes report the highest epoch that readers show them | Rejected. It changes the protocol, and lets any reader use up the epochs. |
| The clock | Chosen. One that goes back can strand such readers until the next publish, but no row depends on it. |

**Wrong guess.** That the wide draw could stay for an epoch that is at the clock already. The manual has the command run twice, so the second put the epoch hours ahead. Only real processes showed it.

**Cost.** Epochs have sixteen digits after a restore.

**Tests.** `RestoreEvidence.ALaterRestoreOutranksAnEarlierOneThatNobodyReports` and `ARestoreGoesOnAboveAViewThatOnlyNodesHaveBeenShown`.

**Since closed** [by design](../a-restore-makes-a-new-cluster.md). A restore makes a new cluster, which refuses whatever was not stamped for it.
