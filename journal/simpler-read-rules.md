# Which read rules can go?

## The problem

Once every answer says whether it is in doubt, second opinions only make marks rarer. Their rules had grown one bug at a time: routers and nodes took turns,
snapshots asked fewer servers than other lookups, unhealthy servers were sounded by a second mechanism, and three exceptions said whom not to wait for.
Partial replies, detours and lanes had their own timers. [The partition simulation](partition-simulation.md) can now price each.

Every row below is seeds 1 to 1,000, with 6.8 million lookups. A tenth of them are rightly marked.

- *Marks* were given though a lease was in reach.
- *Stale* answers were marked, but a server in reach knew better.
- *Misses* were not whole though their rows were in reach.
- *Slow* ones used over half of a deadline of 100 ms or more.

Variants that should not matter show the noise: about 3% in marks and 5% in stale answers. A seed that fails stops early.

## Second opinions

**Chosen: doubt belongs to the reader.** A server has one open question for each version, which counts for every batch that started before it was asked.

| | Failed seeds | Marks | Stale | Misses | Slow | Opinions | Probes and hedges |
|---|---|---|---|---|---|---|---|
| Each batch goes through the servers in turn, as before | 0 | 4,096 | 279 | 38,576 | 17,944 | 1,287,731 | 1,711,601 |
| Shared, four healthy servers at a time | 0 | 1,727 | 285 | 36,600 | 18,861 | 1,813,312 | 1,453,571 |
| **And no probes to renew old words** | 0 | 1,749 | 270 | 36,529 | 19,250 | 1,804,468 | 1,175,020 |
| One at a time | 0 | 1,884 | 299 | 37,327 | 19,622 | 1,722,232 | 1,422,650 |
| Two | 0 | 1,859 | 290 | 36,854 | 19,080 | 1,770,660 | 1,432,926 |
| All | 0 | 1,691 | 256 | 36,412 | 18,498 | 1,850,578 | 1,437,179 |
| No second opinions | 51 | 21,747 | 533 | 32,840 | 6,212 | 277,490 | 1,401,731 |
| Only from healthy servers | 0 | 4,141 | 385 | 34,373 | 9,093 | 479,728 | 1,504,247 |
| Any recent word counts as an opinion | 0 | 3,777 | 392 | 35,186 | 12,546 | 1,015,572 | 1,622,773 |
| Nobody is left alone | 0 | 1,949 | 298 | 37,334 | 59,859 | 9,284,914 | 1,349,516 |
| Mark, and not fail, while dialling | 0 | 1,739 | 282 | 35,818 | 19,250 | 1,815,462 | 1,455,999 |
| Likewise after a refusal | 0 | 1,878 | 286 | 33,957 | 19,032 | 1,814,977 | 1,452,437 |
| Wait half of the time left, not seven eighths | 0 | 1,788 | 309 | 36,538 | 16,555 | 1,816,085 | 1,426,261 |

Rows after the second each change one thing in it.

It sends about as many messages in all. With all of 180 nodes cut off under 4,000 direct lookups a second (`sheaf-read-sim --trouble doubt`), p99 fell from
10.6 ms to 1.3, and p99.9 from 10.7 to 9.6. `HedgedCaller` no longer knows of versions.

- **Asking every healthy server at once** looks as good here, on 18 nodes. A router would ask 177 for each small lookup of a lone survivor's shard, so four stay.
- **Asking only healthy servers,** or taking any recent word for an opinion, is much simpler and cheaper. But stale answers rise by a third, and programs that ignore the mark would feel that.
- **Marking instead of failing,** while dialling or after a refusal, saves 2% and 7% of the misses at no cost that shows here. The cases that those rules were made for, a new client with
  a short deadline and a caller that stays over its limit, are too rare in these runs. They stay, for the same programs.

**Wrong turns.**

- The first sketch had each batch ask everybody by itself. A batch that ends first takes its questions with it, so under overload nobody would ever learn who knows no better. It was not built.
- Questions were first matched to batches by time. A thread's "now" can be the start of its loop's turn, and two things can happen at one instant. A serial number needs no clock.
- A call's object was reused for the next question, and remembered who had refused it. Only scripted tests saw that, since it cost only time and marks.
- Any refusal for overload first failed the lookup. Asking more servers meets more of those, and misses rose to 40,130. A server that is in doubt itself could not have vouched, so its refusal no longer counts.

## The other rules

Against the second row above:

| Without | Failed seeds | Marks | Stale | Misses | Slow | Opinions | Probes and hedges |
|---|---|---|---|---|---|---|---|
| Asking other routers after a part | 1 | 1,791 | 265 | 38,665 | 18,563 | 1,790,218 | 1,432,726 |
| Detours for a lacking shard | 4 | 1,665 | 253 | 39,787 | 18,998 | 1,794,591 | 1,420,631 |
| Detours for slowness | 0 | 1,712 | 282 | 36,586 | 18,829 | 1,813,696 | 1,456,909 |
| Detours for a lacking version | 0 | 1,728 | 285 | 36,657 | 18,841 | 1,813,526 | 1,453,598 |
| Believing parts for a while | 0 | 1,726 | 285 | 36,585 | 18,873 | 1,813,680 | 1,451,972 |
| Keeping lookups apart | 0 | 1,806 | 277 | 36,301 | 18,711 | 1,807,068 | 1,430,269 |
| Longer stays in each lane | 0 | 1,733 | 283 | 36,594 | 18,897 | 1,813,372 | 1,452,466 |
| Patience with an old version's refusals | 0 | 1,741 | 285 | 36,490 | 18,879 | 1,815,026 | 1,453,840 |

All stay. The first two are needed here. Detours for slowness are needed under load: without them, 31% of lookups are on time behind an overloaded
router, and none behind distant ones, against 99% (`read_targets`). The last five guard against what these runs lack: busy routers, slow handshakes, and versions
that retire under heavy reading. That the counts do not move shows only that the simulation cannot judge them.

Not tried: routers that always answer in part, and replies that pass a lease on, since both change the protocol. Nor one circuit breaker for routers, lanes and paths,
since the counts could not tell even one of its back-offs from none.

The variants are in `experiments/read-seam/variants.patch`.
