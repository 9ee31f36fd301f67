# Holders pass from version to version

2027-01-09. Code: `src/control/holders.h`, `replenisher.h`.

**Problem.** Each draft guessed its holders afresh from the seats, and kept another node only if that had already reported the current version. Who counted towards the first two copies was
in one leader's memory. Repairs counted seats, not copies. Model testers showed a lost version, two lost drafts and two refused rollbacks.

**Invariant.** A node stays a holder of a shard until nothing needs its copy.

| Question | Chosen | Not chosen |
|---|---|---|
| Whom does a draft inherit? | Every holder that has the current version or is getting it, until three have it | Every outgoing holder whatever its room: in a trial, a zone's outage then filled the survivors. |
| How do a draft's rows meet a later base? | Sealing adds the draft's holders to the base's | Later drafts inherit an open draft's holders: with overlapping drafts no drain would end. |
| Who counts towards the first two? | Any holder of the previous version, on another machine | Former seats in the catalog: a change of format. |
| When does a refusal abort? | When neither the hosts nor the replicas can make two copies | Hosts recorded in each version: a change of format. |
| Who replaces a lost host? | Upkeep adds a holder wherever a kept version has too few | Passing `hosted` on with the seat: it misses hosts with no seat, and publishes that settled for two. |

A holder that is neither draining nor a host counts only while two replicas are up. Two must still record the version, so without that condition a commit that used to fail cleanly in 10 s would have been published and never confirmed.

Upkeep searches at most 16 times in vain in one step, since a lost zone leaves every shard of every version short, and a search looks at every node.

**Cost.** A parked copy can be one of the first two. After `replace_after_s` with no spare, seated nodes that have room now park the shard, which takes a repair's traffic.
