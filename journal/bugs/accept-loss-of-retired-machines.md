# Accepting a loss forfeited what other nodes knew

**Found by** a model tester of moves and restores. With etcd lost, a retired machine booted first. The leader awaited the other retired ones, their loss was accepted, and the present machines returned as another history.

**Cause.** The awaited nodes are those of whatever catalog was found, however old.

**Fix.** The command sends the caller's seeds. With etcd lost, it is refused while one of them has not reported and is not in that catalog, unless its address is named too. The manual says that all
that no live node knows is given up. Going back to the returning history by itself was considered, but helps only until the next publish.

**Test.** `Recovery.WithoutEtcdASeedThatTheCatalogLacksMustReportOrBeNamed`.
Seen to fail in a build with the fixes taken out.

**Cost.** A seed that is gone, or is spelled otherwise than its node advertises, must be named as well. Seeds that are as old as the catalog show nothing.
