# Describe() believed a router that was cut off

**Found by** a model tester of the core. One zone lost the other servers. 10 s after a rollback, idle clients that reached every server described the withdrawn version.

**Cause.** `Describe()` asked a few servers for their views, and took any answer. Only lookups heeded a server's doubt. [Demanding some answer](cut-off-describe-is-stale.md) was not enough.

**Fix.** It first makes a lookup of no IDs, and takes that version as its floor.

**Cost.** One more call, and up to 1.75 s while all servers are in doubt. In one of the client's own callbacks it cannot wait for a lookup. There, if the servers that answer are in doubt, it goes through the nodes for up to 1 s.

**Tests.** `Paths.DescribeTakesASecondOpinionAsLookupsDo` and `DescribeTakesASecondOpinionInACallbackToo`.
