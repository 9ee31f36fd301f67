# Staying inside a memory limit that changes

## The problem

One legal gRPC lookup, with an answer of 293 MiB, killed both routers of 512 MiB. A router held it four times: in the nodes'
replies, a copy, a protobuf and a frame. It counted it once, after fetching it, against a fixed 1 GiB. And a node read its
limit only as it started, so after a resize in place a publish got replicas killed.

Reading found more. A connection was refused only if the *others* had used the budget up, so one alone had no bound. Large
calls that a node had put off were served past its 8 MiB of unsent bytes. Insecure clusters had no budget at all.

## Options

Only the last was built. The others lost on paper.

| Option | Verdict |
|---|---|
| Make each budget a fixed part of the limit | Rows may take 80%, so the parts would be tiny even on an empty node. It misses caches, the allocator's waste and neighbours. |
| Only measure | Too slow: one lookup fills a router between two readings. |
| Count what grows quickly, and measure the rest | Chosen. |

Subtracting the count from the reading is wrong, because a reservation that is not yet allocated then hides as much of the
other memory, and the same room is given again at each reading. A reading gives only bounds, and the last estimate is clamped to them.

Freed memory can stay with the allocator. So a server reads again after a 64th of its limit has been asked for, and trims before it refuses.

A gRPC answer is reserved in `Batch::Add`, where its version and so its size are first known. Its reply now shares the one copy of the rows.

## Results

- The same lookup gets `RESOURCE_EXHAUSTED` from both routers, and neither dies.
- After nodes shrink from 1,024 to 200 MiB, a publish of 249 MiB gets `no_space`, and none of three dies.

Both ran under cgroup v1. v2 has been tried only on made-up files. Nothing was timed, neither the saved copies nor the counting.

## Caches and queues

These are measured, and not counted, so each also has a bound that follows the limit. The parts were reasoned, not tuned.

| Use | Part of the limit |
|---|---|
| A router's hot caches, for all models, with their overhead and a cut-over's second copy | 1/2 |
| The answers of a model's waiting lookups, of which only the IDs are held | 1/4 |
| Those of its running lookups | 1/8 |
| Its parked IDs; a node's upload queue | 1/32 each |
| A node's sweep cache | 1/64 |

A cap on `cache_bytes` alone would not do: by the sizes of its parts, a cache of 16-byte rows takes seven times that, and one of 256-byte rows 2.3 times.
Dividing the memory by traffic would empty an idle model's cache on any machine. So small caches get what they want, and the others equal parts of the rest.
The caches and the lookup queue have tests, with a made-up limit. The last two rows have none of their own.

## Left

Each model has its own queues, and a large running lookup counts for only 5 MiB in them. Unfinished frames of up to 256 KiB are not counted.
Idle connections follow the limit, but may take most of it.
