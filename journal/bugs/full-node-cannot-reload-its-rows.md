# A node that was filled to the brim could not load its rows again

**Found by** a model tester of [the bound on loads](reload-gets-node-killed.md), which caused it. A node with a `memory_limit_bytes` of 92% of its 192 MiB took tables until it refused one.
After a restart it set them all aside, and served none in 40 s, or the kernel killed it, as before that bound. We found the last three causes below.

**Cause.** A load had the same bound as a publish, and needs more.

| A load also needs | Fix |
|---|---|
| Room for each thread's reads | It takes a further thread only for each 16 MiB that its tables will leave. Tables that found no room are loaded again by one. |
| A few MiB for one thread, and new index pages, which are emptier than grown ones | Publishes leave up to 4 MiB beside the ledger's margin, and no limit lets rows take the last sixteenth of what that margin leaves. |
| The IDs of a table's deltas, up to a sixth of the table | They are charged. If they do not fit, it takes them a share at a time. |
| The retired version at which a held one branched, with rows that neither branch has | If that leaves a table out, it loads again, and builds each branch beside its nearest relative. |
| A whole second table, to bring one copy back beside its relatives | It compares the disk with the relative, and takes memory only for the rows that differ. |

**What failed.** The first row alone left a load 2 MiB short in three runs of nine. We then let loads use half of the margin.
A model tester gave 238 MiB of rows containers of 253 to 257 MiB, and nodes were killed just after they had loaded, in seven runs of eight. That was taken back. The rows below that were grown, or have many tables, were measured only before that.

**In a real cgroup** (v1), a lone node took publishes until it refused 300 KB, and was restarted. Its limit was the whole container. Each figure is one run on a busy machine.

| Tables | Container, MiB | Before: rows, and the restart | After: rows, and three restarts |
|---|---|---|---|
| Rows of 256 bytes | 192 | 91%, short of memory | 88%, loaded |
| | 96 | 89%, short of memory | 85%, loaded |
| | 64 and 1,024 | Not run | 83% and 88%, loaded |
| Rows of 4 bytes | 192 | 92%, short of memory | 88%, loaded |
| The same, grown by 12% | 384 | 92%, loaded | 88%, loaded into 89% |
| One table, grown by deltas | 384 | 87%, loaded | 88%, loaded |
| A held branch of a fifth of the rows | 384 | 92%, short of 184 MiB | 88%, loaded |
| Over 1,000 tables | 192 | 82%, loaded | 68%, loaded |
| 400 tables in each of 32 models | 384 | 73%, loaded | 67%, loaded |

No node was killed. The last two admit less because of [the room for catalogs](rollbacks-beside-large-catalog-kill-nodes.md).

**Cost.** A limit above 88% of a container is cut to that. A node that is nearly full restarts more slowly: 6 to 9 s for the held branch, at `-O1`. One such restart was not over after 30 s, with over 100 runnable threads on the machine. It logged no shortage, and the next 24 did not repeat it.

**Left.** A node that an earlier release filled beyond these bounds may not load. Nothing proves that every history fits. The branch points of current versions keep their dead rows as free slots, if those versions load, and an unrelated older version loads after them.

**Tests.** `Loader.UsesNoThreads…`, `TriesAgainAlone…`, `AFullNodeLoads…`, `NoLimitLetsRows…` and `ACopyThatComesBack…`, and `Footprint.AFullNodeLoadsTheIds…`. `KnownGapRowsThatAnEarlierRelease…` is expected to fail.
