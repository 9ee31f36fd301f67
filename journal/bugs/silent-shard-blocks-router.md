# One patient scan made a router refuse everybody

**Found by** a model tester of the read path. The scan waited for a silent shard with ten minutes to spare, and held the router's whole limit even after its client was killed. The cause, the fix
and the tests are those of [the large partial lookup](partial-large-lookup.md).
