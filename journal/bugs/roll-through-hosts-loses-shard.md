# A rollout through a shard's hosts erased the current version

**Found by** a model tester. New nodes had the only copies of a relieved shard, beside their own. They were replaced in turn by empty ones with room for one shard, and each was ready within 2 s.
It was the third loss of its kind, after [small nodes](roll-onto-small-nodes-loses-shard.md) and [draining ones](roll-through-draining-nodes-loses-shard.md). Dead successors were a fourth trigger, and a paused successor and a rollback two more leads.

**Cause.** The leader releases a stand-in that cannot make its copy, so that it is not unready for ever. It told an emptied holder from such a stand-in by its seat and by its successor's state, and each guess had an exception.

**Fix.** A node that was a holder when its process started stays one, until the version has all its copies or nobody may have it. A rollback passes the duty on. That replaces both guesses.

| Option | Verdict |
|---|---|
| Add hosts to the exceptions | Not built. A seated node with a parked copy would have been next. |
| Release nobody below two copies | Not built. A rollout would go down to one copy, and stand-ins that stall on the last source would pile up. |
| **Note each process's duties when it is first heard** | Chosen. A new leader takes every holder for such a one, so nothing is stored. |

**Later.** Rollouts got past it [beside dead disks](roll-beside-dead-disks-loses-shard.md), and by one node [under deltas](deltas-end-emptied-holders-duty.md).

**Cost.** A stand-in that refuses after its restart is unready until another node has the third copy. So was one [after an election](election-pins-refused-parked-copy.md).

**Tests.** `Handover.ASeatedNodeThatReturnsWithNoRoom…`, `AnEmptiedDrainingNodeStays…` and `ARollbackKeepsAnEmptiedHolderOfItsTarget`.
