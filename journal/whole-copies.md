# Only a whole copy counts

2027-01-09. Code: `src/control/durability.h`, `headway.h`, `replenisher.h`.

**Problem.** Model testers lost confirmed versions in five ways with one cause. A holder that was still fetching a delta's base counted as its third copy, and any other
publish gave up after 30 s, which at the default rate is any shard over 6.3 GB. Deltas then also retired the version that a repair was fetching, so some repairs never ended.

**Invariant.** No publish settles for two copies while a live holder advances towards the third.

| Option | Verdict |
|---|---|
| Refuse to publish with two copies | Tried as a rough patch. One dead replica with no spare stopped all publishing, and seven checks that demand such a publish failed. |
| A stand-in stores a delta without its base | Not built. That state matches no digest, and cannot be served. |
| A repair keeps partial tables, or queues the drafts that it misses | Not built, for the same reason. |
| A longer fixed limit | Not built. It is too short for some shard, and too long for a node that is stuck. |
| Always wait for every replica that is being repaired | Not built. A drain would stop deltas for its whole length, beside three whole copies. |
| **Wait while a count of progress rises** | Chosen. It needs no stored state, and with no leader there are no deltas. |

The leader times stalls by node, shard and model, not by draft, so a stuck replica holds up one delta and not each. The clock runs only while some other holder has the copy, and only while
the leader has proof. A stand-in that refuses or stalls is taken off the list, which removed the bound of 16 refusals. After three have stalled, the sources are the likelier fault, and the search ends.

Beside three copies a publish waits only for a replica that says it has been outrun: its transfer ended on a version that was no longer current. So a drain's first, long round costs no delta anything.

The wait comes before the candidate has its number, since that holds up every model. A rollback passes a waiting delta. A delta that lacks its *second* copy [still fails](bugs/waiting-delta-blocks-rebuild.md).

**Wrong turns.** Promotions were first treated like rollbacks, and `Promotion.WaitsForAStandIn…` rightly failed: they keep their 30 s. The first clock took the highest of a shard's counts,
but a node counts by model, so one model's repair would have hidden behind another's count.
A later reading found three more holes, each then shown by a test. A live node that never mentioned its copy never stalled, and nor did one that its repair kept killing: each would have held every publish for an hour.
And stand-ins that stalled on a published version stayed listed, one more every 30 s.
On real processes, a replica whose long repair had just ended passed for one that lags, and a copy was parked in the moment of its seal.

**Cost.** With a replica away and no third holder of the base, the next delta waits for one repair, and so does a rebuild behind it. A node of the previous release counts no progress, so it gets 30 s.

**Tests.** `Durability.*`, and the simulation's handover runs, which demand three disks at each publish and that repairs end while three publishers go on.
