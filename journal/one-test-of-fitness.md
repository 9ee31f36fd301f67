# One test of fitness

2027-01-09. Code: `MayTakeDuty` in `src/control/seating.h`.

**Problem.** Successors, new seats, the spreader, hosts, stand-ins and witnesses each had their own idea of a usable node. None read reservations, none remembered why a node had lost its last seat,
and two put something else before zones.

**Invariant.** A node gets a duty only if one function calls it fit, and among those with room, zones come first.

| Question | Chosen | Not chosen |
|---|---|---|
| A node with no duty writes nothing, so its full disk looks sound. | The leader remembers the setback. For a minute the node gets nothing, later it comes last, and the spreader waits for its restart, or for 15 minutes after a stall. | Barring it until a restart: a mended disk could be the only spare. Storing the setback: a change of format, to save one move for each election. |
| How much memory is enough? | To hold and rebuild the shard. Being as large as the replicas is a preference below zones. | Only enough to hold it: spreading would then stop rebuilds. |
| How are hosts chosen? | By the deal that gives out seats. A node plays once for each share that it has room for, and the shares double until the deal is safe. | One share for each node: that refuses rebalances which fit. |

**Cost.** Seats may move once after the upgrade. A rebalance whose hosts would lie in one zone is refused, and so is a drain whose only spares are reserved.
A new leader does not know of setbacks, so it may try a bad node once more. The sound replica keeps its copies meanwhile.
