# An unfinished list of copies stayed on a spare's disk

**Found by** the simulation, in seed 1001012. A node with no copy kept `copies.new` at rest.

**Cause.** A failed sync left the file, and the node was killed before it tried again. Only the next write of the list replaces it, and a spare makes none.

**Fix.** The store removes its unfinished lists when it opens. The other records' are replaced when they are next written.

**Cost.** None.

**Tests.** `Store.RemovesAListThatTheLastProcessDidNotFinish`, and the seed in `Simulation.SeedsThatOnceFailedPass`.
