# After an election, a node that cannot park a copy stays unready

**Open.** Found by a model tester of [the rule that caused it](roll-through-hosts-loses-shard.md). A seated node was fetching a parked copy when the leader changed, and then ran out of disk.
It stayed unready, though it had all of its own shard, since the third copy could be made nowhere else. It still serves.

**Cause.** A new leader cannot tell a stand-in that never had the copy from a holder that a rollout has emptied, and keeps both.

| Option, not built | Verdict |
|---|---|
| Go by the process's uptime | A rollout that has stalled for long would be let past by an election, and could lose the shard. |
| The node says which duties it had at its start | The one to try. It needs a new field in the heartbeat. |

**Test.** `Handover.KnownGapANewLeaderReleasesAStandInThatNeverHadItsCopy`.
