# A lookup with seconds left gave up, though every shard had a sound replica

**Found by** the outside checker, once its short runs judged owed lookups. Every answer was explicit, so no row was wrong. For a while the checker let these pass.
It no longer does. There were three causes.

## One router's partial reply was final

**How it showed.** A lookup with 3 s and `allow_partial` came back in part after 28 ms, with no fault in force. The log of one router had the reason. A split had
ended 1.3 s before, and that router still took every replica of a shard for silent.

**Cause.** A client asked elsewhere only if the router said that it was unhealthy. One that lacks a single shard says that it is serving. A partial reply also
cancelled hedges that would have been whole. And a batch that had answered any lookup dropped a whole reply that came after a partial one.

**Fix.** The call keeps the fullest part aside, and asks the other connected routers, for up to half of its time or 1.5 s.

| Option | Outcome |
|---|---|
| Treat a part as a refusal | Rejected: a refused call goes round until half its time has gone, so a dead shard would cost every lookup that wait. |
| Pay from the hedge budget | Rejected: it covers 3% of calls, and a third of them go to that router. |
| Always ask the others | Rejected: a dead shard would triple the routers' load. |
| Ask the others, and believe parts for 250 ms once none did better | Chosen. |

**Cost.** Beside a dead shard, each thread's first partial lookup in 250 ms calls three routers in turn. For a quiet client that is every one. If a router
falls silent too, such lookups wait for it, for up to 1.5 s.

If every router lacks the shard, a client on the default path [turns to the nodes](default-client-stays-with-half-blind-routers.md).

**Tests.** `ThreeRoutersTest.*`.

## A node that was just dialled counted as long lost

**How it showed.** A direct lookup came back in part after 279 ms, just after a rebalance had added a shard, on a busy machine.

**Cause.** A peer that had never been connected was lost since the clock's zero. So the call gave up as soon as the greetings had taken 250 ms.
This fits the record, which has no log of the reader to prove it.

**Fix.** The time runs from the first dial.

**Cost.** A new client waits for a shard that was dead before it started, for half of its deadline and at most 1.5 s from its first dial.

**Test.** `LinksTest.APeerThatWasFirstDialledJustNowHasNotLongBeenOutOfReach`.

## One slow router made patient lookups look late

**How it showed.** With one router of three delayed by 700 ms, five lookups with 3 s got `overloaded` from their own client.

**Cause.** The throttle spared a lookup that had four times as long as recent replies took. Those included the slow router's replies to hasty calls that had
long been given up, which say nothing of what a lookup takes when it can leave that router.

**Fix.** It also keeps a mean of what whole lookups took, and holds a patient one back only if both means are high. The new mean alone would hold back patient
lookups that are slow by nature.

**Test.** `Throttle.LateRepliesHoldBackPatientLookupsOnlyIfTheseAreSlowToo`.

**Wrong guess.** That the early parts were refusals which `PendingBatch::AnswerOf` took as final. In the two records that were kept, nothing points to a refusal.
