# One hot cache for routers and rankers

2027-01-07. Code: `src/cache`, `src/engine/cache_*`, `src/engine/hot_list_*`, `src/router/hot_list_service.h`.
Experiments: `experiments/hot-cache/run.sh`.

All figures are single runs on a shared machine of 32 cores, with a load average of 10 to 70. The experiments were built with `-O3`,
over libraries and clusters built with `-O1`. They show sizes and shapes, and no rates.

## The problem

[The first cache](hot-cache.md) was learned by each engine alone, on the ground that quiet rankers use routers. Once rankers
called their lanes directly, that ground was gone.

- Each ranker had a thread that counted 50,000 IDs a second, which at 100 lookups a second is an eighth of all it asks.
- The planner heard from a client every 250 ms, so never from `sheaf lookup`. A scenario test failed for it.
- At 2.4 million rows, 100 newly hot IDs rebuilt everything, each version refetched everything, and the fill was serial and
  gave up for good. A table could have a million rows at most.

## Decisions

**Routers learn, and deal out turns.** A fixed rate for each client would be too little for ten clients or too much for 2,500. So a
router answers each sample with the time of that client's next, from one queue of turns. It gets 600,000 to 4 million IDs a second
however many clients there are. A sample says how many lookups it stands for, so the planner weighs busy and quiet clients rightly.

**Clients wait at the router, rather than poll.** Polling fast enough for a storm would be five calls a second from each client, to hear
nothing. A held call returns at once for a surge, and otherwise each second with the steady list. Polling was not built.

**The list of surges knows nothing of the steady one.** It is just the commonest IDs of a dozen lookups. Each reader takes from it what
its own cache lacks, so one list serves caches of any size. The risk is chance: each new list wakes every client. An ID counts as moved
only if two windows differ by six sightings, and a list goes out only if such IDs are 2% of the traffic. On a steady power law, 2,000 lookups
make one list.

**Parts by table, shared before they are full.** A row is written once, and its key last, so readers need no lock while it fills. That one rule
gives resumption after a fault, hits for a reader that is forced to switch early, and a change of list with no second copy of the whole cache.
Versions share the parts of tables that did not change, by a number that the view now gives each table's content.

**Small caches have no second part.** A storm of 500 IDs is half of a cache of 1,000 rows, which is too much to set aside, and a second probe
would cost every lookup. Up to 4 MiB the cache is simply made anew.

**A part expires.** Its time is inherited by whatever copies from it or shares it. Without that, a bad row in a table that no delta touches
would be carried along for ever.

## Measured

**The probe.** Planning a lookup of 4,000 IDs over 40 tables, with 400 caches of 1,000 rows taken in turn; medians.

| Hits | No cache | Cache |
|---|---|---|
| 0% | 23.1 us | 34.7 us |
| 3% | 21.0 us | 30.3 us |
| 15% | 22.3 us | 27.9 us |

So a probe is about 3 ns. A whole request [has cost about 500 us](hot-cache.md#result), or 125 ns a row. If a hit saves half to all of that, which is a guess,
the cache pays from 2 to 5% of hits. Tables under 3% are left out.

**Clusters** of 12 x 2 with two routers, the standard workloads at a quarter of their size, and 1,000 rows for each ranker.

| Workload | Result |
|---|---|
| `kestrel`, 40 rankers at 100/s | 17.9% hits. The clients' upkeep, with their polling for views and four cut-overs in 15 s, took 11 us a lookup. |
| `storm`, 60 rankers at 25/s | The two storms were absorbed in about 0.2 and 0.4 s. Clients then sent at most one lookup in 16, which was the limit at this low rate, so we made it one in 8. |
| `gusty`, 100 rankers at 25/s | When all hot rows changed, hits fell from 29% to 2%, and were 17% after 0.4 s, but only 26% after 10 s. Old counts faded too slowly, so we halved the least memory, to 2 million IDs. |

In each, hits fell to between a sixth and two thirds of steady for about 0.2 s of each cut-over. Servers then refused the old version at once,
so clients switched before their spread-out fills had begun.
Once servers went on answering it for a grace, the `kestrel` run stayed between 17.8 and 18.2% in every 100 ms of four cut-overs.

**A cost that we missed.** A client that closes right after its first lookup waits up to 200 ms for a router to take the sample. Python closed
clients while holding the GIL, so with six of nine routers silent, 24 of 60 short-lived clients in one process were late. It now lets go of the GIL, and none is.

**2.4 million rows of 256 B**, over nodes that answer at once, so without the network. Memory is the whole process's, over the cache's size.

| Step | Time | Rows fetched | Peak memory | Afterwards |
|---|---|---|---|---|
| First fill | 1.8 s | 2,333,916 | 1.31 | 1.24 |
| A surge of 520 IDs, from the list's arrival | 3 ms | 520 | 1.24 | 1.24 |
| One table of 40 changed | 0.27 s | 58,385 | 1.34 | 1.24 |
| All changed | 1.6 s | 2,334,436 | 2.35 | 1.25 |
| A tenth of the list moved | 0.65 s | 283,213 | 1.48 | 1.33, with the old list still held |

We expected 1.27 and first got 1.40. The heap kept the working memory of a rebuild, and trimming it gave 1.33. Going from 3.3 counters for each
row to 2.75 gave 1.24, and lowered the hot IDs found from 98.5 to 97.2%. With 30% of the traffic spread evenly over them, a router finds 58% after 5 s of samples
and 95% after 20 s, which is why a new router borrows a list.

**Counting without branches** took 14 to 23 ns an ID, against 18 to 31. That is under 1% of a core for a router, and the code was much harder to read,
so we dropped it.

## Not done

- A cluster with no router gives the planner no traffic. Its clients learn their caches alone.
- Pinned readers, deltas that change few hot rows, and a real cluster at the large size came [later](a-cache-of-real-size.md).
