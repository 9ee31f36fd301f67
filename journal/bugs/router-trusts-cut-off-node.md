# A router that reached only a cut-off node served an old version for ever

**Found by** a model that read the guarantees against the code. One node was cut off from the leader and its peers, and a router from every other
node. The leader still heard the router, so a publish waited its 15 s and returned. Every lookup then got the old rows.

**Cause.** The router's [lease](publish-returns-while-stale.md) ended after 10 s of lag, but the router measured its lag against its own view, which
came from that node. Lapses were a guess too: they were judged by when heartbeats left, and the leader goes by when they arrive.

**Options.**

| Option | Outcome |
|---|---|
| The publish waits for as long as the router lags | Rejected: one sick router would stop every trainer. |
| The leader tells routers its newest version | Rejected: the lease would end at every cut-over, and with it the grace. |
| The leader tells them the highest version that has returned, or can within a lease | Chosen. |

**Fix.** The answer to a heartbeat carries `LeaseTerms`, and the lease holds only while the router meets them. That replaces its rules on lapses and lag. Only
a leader with proof gives terms, only to a router that it would wait for, and they count only beside a view of its epoch. A router whose views have not even
heard of that version refuses lookups of the current one after 0.5 s, and is not ready.

Two siblings went with it. Of two routers with one name, the leader took the last one's word for both. `drop-model` and `discard` waited for no router:
they now raise the terms to their catalog, and wait until the routers have that view or the older leases have ended.

**No bug.** A restarted router has no lease until it meets the terms, and one that is cut off from every node fails. Both held on real processes before
the change.

**Tests.** `LeaseTermsTest`, `LeaseTest`, `Routers.OneWhoseNodesLackAVersionThatTheLeaderNamesRefusesUntilTheyHaveIt` and `Fleet.ARoutersNamesakeDoesNotSpeakForIt`.

**Cost.** Appended fields in the router's heartbeat, its answer and its state. Under a leader of an earlier release, or without proof, a wholly cached batch
takes a round trip to a node. A drop or a discard can take 2 s.

**Left.** A router that reaches only cut-off nodes, and that no leader has told better, answers from them, and [says that it is in doubt](cut-off-together.md).
