# A node that was filled to the brim could not load its rows again

**Open in part.** Found by a model tester of [the bound on loads](reload-gets-node-killed.md). A node with a `memory_limit_bytes` of 92% of its 192 MiB took tables until it refused one.
After a restart it set them all aside, and served none in 40 s, or the kernel killed it, as before that bound. The default limit held.

**Cause.** A load has the same bound as a publish, and needs more: it reads a table on each core, each with room of its own that nobody counts, and so did each retry.

**Fix.** A load takes a further thread only for each 16 MiB that its tables will leave free. Tables that still found no room are loaded again by one thread.
The tester's script then passed 9 runs of 9, at 92% and 100%. The second step alone was not enough: one run in six was still killed.

**Cost.** A node that is nearly full restarts more slowly.

**Left.** One thread can still need a little more than the publish did. In three of those runs a first load was 2 MiB short, and a retry served. Nothing makes sure that one does.
Letting loads use half of the ledger's margin is left to try.

**Tests.** `Loader.UsesNoThreads…` and `TriesAgainAlone…`. `KnownGapAFullNodeLoads…` is expected to fail.
