# After an election, a node that could not park a copy stayed unready

**Found by** a model tester of [the rule that caused it](roll-through-hosts-loses-shard.md). A seated node was fetching a parked copy when the leader changed, and then ran out of disk.
It stayed unready, though it had all of its own shard, since the third copy could be made nowhere else.

**Cause.** A new leader could not tell a stand-in that never had the copy from a holder that a rollout has emptied, and kept both.

**Fix.** The node says why it lacks a copy: the duty is new, or this process lost the copy, or it has lacked copies of the shard since it started. Only in the last case does the leader go by its own first sight of the process.
So a holder that is emptied while it runs is now kept too, where it had been released.

| Option | Verdict |
|---|---|
| Go by the process's uptime | Not built. A rollout that has stalled for long would be let past by an election, and could lose the shard. |
| Go by the node's word alone | Not built. A new spare's first catalog can already give it a duty, and it would then take itself for emptied. |
| **The node's word where it is sure** | Chosen. |

**Cost.** One byte in the report on each copy. A stand-in that restarts before it has its copy, and then refuses, is still unready until another has it: it looks just like an emptied one.

**Tests.** `Handover.ANewLeaderReleasesAStandInThatNeverHadItsCopy`, `AnEmptiedDrainingNodeStaysAHolder…` and `NodeRepairTest.TellsADutyThatIsNew…`.
