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

## Left

These are measured, so they shrink the room, but their own bounds do not follow the limit: a router's hot cache, its queue,
parked lookups and native calls in flight; a node's 64 MiB upload queue and 32 MiB sweep cache; unfinished frames of up to 256 KiB.
Idle connections follow the limit, but may take most of it.
