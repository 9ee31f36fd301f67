# A quiet client's cache

2027-01-08. Code: `ChooseIds` in `src/cache/hot_list.h`. [The method](a-lone-lookup.md#method) and the runs are those of a lone lookup.

## The problem

A `kestrel` ranker's cache hit 12%, and cost it 60 to 73 us a lookup: about 140 ns a hit. The ranker sleeps between lookups, so each cached row comes from memory, as it would in a node, and
is checked twice. The nodes saved about 20 us, since the hottest rows are their cheapest. Each ranker also filled its cache again at every cut-over.

## The options

| Option | Result |
|---|---|
| Drop the second check | 33 us, but a row damaged while the lookup waits would be served. No |
| Keep the cache, and do not ask it | 23 us (quartiles 1 and 52) at 12,000/s, and 30 (-28 and 60) at 18,000/s, overloaded. The refills remain |
| No cache | A storm on one shard reaches it in full |
| **Hold a table only if a quarter of its traffic would hit, or while the hot IDs crowd a shard** | The same saving, and nothing to refill |

A shard is crowded if the chosen IDs give it a quarter more than the busiest shard would have with even traffic. The client works that out from the lists that it gets anyway, and a surge brings a new list at once.
It then keeps every table with 3% hits, as routers and clients of several threads always do: their caches stay in the processor's.

The quarter is a judgement, not a measured break-even. By CPU alone a cold cache may never pay, but it also spares the network and the nodes, which are other machines.

## What it costs

Nodes serve 13% more rows of `kestrel`. The gather went from 150 us to 166 in two profiles in a row. `cache_hit_share` falls from 12% to 0.1%.

## Storms are still blunted

`storm`, with 20 rankers that call the shards directly, at 2,000/s for 15 s with no trouble. One run each. The earlier rule was not run beside them.

| The busiest shard, over the mean | Whole run | Worst second |
|---|---|---|
| No cache | 5.23 | 8.48 |
| This rule | 1.07 | 1.75 |
