# A router that took its connections first was killed when its cache filled

**Found by** a model tester, who attacked [the fix for idle connections](idle-readers-get-full-nodes-killed.md). A router of 256 MiB had 3,840 of them, and then readers and a publish.

**Cause.** The ledger was asked only as a connection came. The caches' half of the memory took no notice of those that were there.

**Fix.** The caches also give way to clients' connections, in steps of a sixteenth of the memory. Sizing them by the ledger's reading was not taken: that includes the caches, and would swing.

**Cost.** A connection counts for the 64 KiB of a gRPC one, though a native one takes 23. So the tester's router now has no cache. One of 2 GiB keeps its whole half up to about 7,000 connections.

With few connections the same router peaked at 215 MiB in a cut-over, which was [another bug](router-holds-many-caches.md).

**Test.** `CachesGiveWayToEnginesAndConnections`. The tester's script failed without the fix, and passes.
