# Pooling in the reader

Rankers want one vector for each bag, and pooling after a lookup writes every row only to read it again. The aim was a pooled
lookup for at most 1.2 times an unpooled one's CPU in the caller.

## Where

Pooling is a third way of copying an answer out, beside `CopyTo` and `ScatterTo`. Shard nodes could pool, but a bag's IDs are on
many shards, so the order of the additions, and with it the bits, would depend on the plan and on what was cached. Repeated
IDs could no longer be dropped either. That was not built. For gRPC the router is the reader, so its callers do get fewer bytes.

## What it costs

The process's CPU for a lookup from Python, as a multiple of the same lookup unpooled: 40 tables of 64-byte rows, 4,000 IDs, 5%
missing, 4 shards, no client cache, the client at `-O3`. Each figure is the median of 11 alternating rounds of 40 lookups, on a busy
machine, so differences below about 0.1 are noise. A cell gives the sum, and then the weighted mean.

| Path, elements | IDs in a bag | First version | Now |
|---|---|---|---|
| Direct, float32 | 1 | 1.22, 1.25 | 1.07, 1.17 |
| | 10 | 1.12, 1.15 | 1.04, 1.01 |
| | 100 | 1.09, 1.14 | 1.06, 1.07 |
| Direct, float16 | 1 | 1.26, 1.33 | 1.52, 1.58 |
| | 10 | 1.06, 1.12 | 1.11, 1.15 |
| | 100 | 1.19, 1.13 | 1.07, 1.07 |
| Routers, float32 | 1 | 1.32, 1.34 | 1.11, 1.21 |
| | 10 | 1.18, 1.12 | 1.03, 1.04 |
| | 100 | 1.10, 1.24 | 1.05, 1.14 |
| Routers, float16 | 1 | 1.41, 1.43 | 1.62, 1.56 |
| | 10 | 1.35, 1.37 | 1.22, 1.16 |
| | 100 | 1.28, 1.42 | 1.06, 1.15 |

With 40 IDs it is 0.96 to 1.13. The first version found each row through its ref, kept the sum in memory, and widened float16 with
integer operations. Three changes were made together, and not measured apart: a router's rows are taken in order, the sums of 16 and 32
elements stay in registers, and float16 is widened by the processor.

Bags of one float16 row miss the aim, and got worse. Their answer is twice the size of the rows, and the first version cleared it in one
sweep beforehand, which may have fetched it faster.

## Against PyTorch

Sums and means of float32 equal `EmbeddingBag`'s on a CPU, bit for bit. Weighted sums are tested only to be close, since Sheaf does not fuse
the multiplication with the addition: a fused result could not be repeated cheaply on a processor without the instruction.
