# A repair gets full nodes killed for memory

**Found by** a model tester, in real cgroups (v1). Nodes took rows until they refused more, and then one was wiped. `cb1553f8` has the bug too.

| `memory_limit_bytes` | Nodes that fetch | Killed at, MiB | Survived at, MiB |
|---|---|---|---|
| The default | 1 | 64, 80 | 96, 128 |
| | 2 | | 128, 192 |
| The container's size | 1 | 96, 128 | 192, 384 |
| | 2 | 192 (all three sources), 256 | |

**Cause,** by reading. A source builds up to eight pieces of 1 MiB for each peer, and the peer holds up to 24. Neither charges them to the ledger.
That measured 10 to 16 MiB whatever the container, and the ledger's margin is a sixteenth of the container.

**Open,** with no attempt. A plain refusal would be worse, since a full source could then never give its copy. Both sides need fewer and smaller pieces when their room is short.

**Test.** `ShardServerTest.KnownGapItBuildsNoPieceForAPeer…` shows the source's side.
