# A few callers could fill the budget for everybody's answers

**Found by** model testers, as what two earlier fixes left: [two of the largest gRPC answers](grpc-large-answer-shuts-others-out.md), or [readers that stalled together](stalled-readers-use-up-budget.md), got others' lookups of 1 MB refused.

**Cause.** The budget was first come, first served. Its last byte could go to whoever had most, and the refusal fell on whoever asked next.

**Fix.** On both ports, whoever takes must leave room in proportion, as ports do that share a switch's buffer. A connection leaves as much as it holds, and a caller a sixteenth of what all its connections hold.
A connection weighs at most a third, so that one answer may still exceed the budget if the server has the memory.

| Option | Verdict |
|---|---|
| Admit whoever is below an equal share | Built later, in `experiments/slow-grpc-callers`. It passes the known gap, but callers then held 1,421 MiB of a budget of 256, where they hold 286 today. A later large lookup was still refused. |
| A fixed quota for each caller | Any number of rankers may share a name and a host, as behind a proxy. |
| Reset the largest holder when another is refused | Two sound large answers could then end each other for ever. |
| Cap a connection's weight at a half | The largest answer would be refused beside any other. |
| Leave room in proportion | Chosen. The three above lost on paper. |

**Cost.** A single caller gets 94% of the budget. Callers are counted by a hash of 1,021 values, so that a reply takes no lock, and two may count as one.

**Left.** Memory is finite: beside others as large, a lookup as large as theirs is refused. `MemoryBudgetTest.KnownGap…` shows it.

**Tests.** `MemoryBudgetTest.*` and `Holdings.TwoConnectionsWithTheLargestAnswersLeaveRoomForAThird`, which was a known gap. They fail with the old rule.
