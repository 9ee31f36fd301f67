# A seat went to a spare that could not hold the shard

Found by a model tester of the operator's tools. One spare had a `memory_limit_bytes` below the shard's size, and another had room. The small one got
a silent or drained replica's seat and stayed behind for ever, every publish failed with `no_space`, and `drain` never returned.

**Cause.** Silence, a sick disk, zones, drains and stand-ins each chose a node with a filter of their own, and none looked at memory. A seat was never
judged again for it.

**Fix.** `IsFitFor`, in `src/control/seating.cc`, is the one test: up, a sound disk, and enough memory. It chooses nodes, and is put to seated ones at
every upkeep.

How much is enough was the open question.

| Measure | Verdict |
|---|---|
| The planner's estimate, summed over retained versions | Versions share most rows, so it would refuse spares as large as the replicas. |
| The same, for each model's largest version | Too low when two rebuilds are retained. Used only when no replica has the whole shard. |
| The replicas' own limit | It would refuse a smaller spare that fits, and leave the shard at two copies. Used as a preference, and for moves that only improve the spread. |
| The least that a complete replica uses | Chosen. An open draft inflates it for a while, which can only delay a move. |

**Tests.** `Seating.ASpareThatIsTooSmallGetsNoSeatAndOneAsLargeAsTheReplicasComesFirst` and `AReplicaThatReturnsTooSmallGivesWayToASpareWithRoom`.
