# A model that nobody read could not be dropped while it took deltas

**Found by** a model tester. `drop-model` said that it had been read, 150 s after its last client closed.

**Cause.** Nodes counted a router that refilled its cache at each version as a reader.

**Fix.** Calls that fill a cache say so, also through a router. The mark is in a word of the header that was unused, since earlier servers refuse unknown flags.
Ignoring all calls from routers was rejected: one without `controllers` tells no leader of its own readers.

**Test.** `ModelIndexTest.FillingACacheIsNoRead`.

**Cost.** Such calls are no longer merged with lookups.
