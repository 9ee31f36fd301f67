# One read call, pinned by identity

2027-01-07. Code: `src/model/shard_call.h`, `src/engine`, `src/batch`, `src/router`.

## The problem

A client spoke two protocols. To a router it sent table names and a bare version number, and trusted whatever came back. To
a shard node it sent table positions and the version's identity. Only the second could tell two clusters, or two histories of
one, apart. That is how a router that outlived its cluster served the old rows as "version 1" to the new cluster's clients, and
how a running client accepted a reused number after a restore.

The two protocols also meant two callers (`RouterPool` and `Engine`), two hedging modes chosen by an enum, and no way to send one
part of a lookup one way and the rest another.

## What was chosen

A router answers the shard call. Every client has an engine and a view, and always names the version by identity.

| Question | Answer | Why not the other way |
|---|---|---|
| Who picks the version? | The client. | If the router picked, the direct part of a mixed lookup would have to wait for the routed part. |
| How does a client learn that its version is old? | The call carries `kIfCurrent`. A server that requires a newer one answers "superseded", and the lookup starts again. | Polling cannot keep "once a publish returns, the next lookup gets it". |
| A lookup answered wholly from the cache, or refused for an unknown table? | It makes one empty call first. | A table published a moment ago would be "unknown", and a cached row stale, until the next poll. If nobody answers the empty call, the lookup still gets its cached rows. |
| What if no replica of a shard is in reach? | Routers are the call's last candidates, since they answer any shard's call as it is. | Planning the batch again would discard the replies that had come. |
| What if no router is usable? | The batch is planned again, with direct calls. | A routed call spans shards, so no node can take it over. |
| Large lookups? | Calls of at most 1 MiB of rows, and 8 MiB awaited for each batch. Servers refuse more than 4 MiB. | Splitting in the router would still let one reader make it hold 512 MiB. |
| Which cluster? | The first views with a version bind the reader. Routers' views count only if no seed answers. | "The first answer binds" picks the stale router half of the time. |
| A number with two identities? | The engine remembers the last 1,024 numbers, and refuses to serve a reused one by number. | Refusing for good would need every ranker restarted after a restore, although the next number is safe. |

## What went with the old engine

Sharing one batch among threads, each thread's learned slowness, the second controller on the size of a full batch, rests,
escort probes, spare hedges and refunds. [The read policy](read-policy.md) has what replaced them. Python's view of a router's reply
without a copy went too, since an answer now comes from several replies.

## Wrong guesses

- The budget's least depth was first 6. `AQuietClientSavesOnlyAFewHedges` then saw 7 hedges where at most 6 are promised, because the
  depth also grows by the batch's one call. The constant was changed, and not the test.
- Dropping repeated IDs from a routed call looked free. It hides from the router how often an ID is asked for, and makes its count
  of cached IDs wrong, so routed calls keep their repeats.
