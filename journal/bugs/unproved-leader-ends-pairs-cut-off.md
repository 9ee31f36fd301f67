# Any leader's answer made nodes that were cut off together say that they were serving

**Found by** a model tester who attacked [the fix for a leader without proof](unproved-leader-ends-withholding.md). etcd was lost, and the controllers reached only one zone, which had missed a rollback. Clients that reached every node read its withdrawn rows.

**Cause.** `Gossip::cut_off` took contact with a leader in place of the witnesses' word. That fix had mended one use of `in_contact`, and not looked for the other.

**Fix.** Only a leader that vouches counts. **Cost.** With most witnesses down, nodes say that they are cut off under a leader without proof, as under none. They still serve, but lookups ask around first, for up to seven eighths of their deadline.
Five silent witnesses of 30 nodes, and an election, are enough. A running default client then dials the nodes, and if one is silent, loses its lookups with short deadlines for 250 ms, once.

It also [failed new clients' first lookups](unproved-leader-fails-first-lookups.md), and widened [a gap that gave stale rows](doubted-fresh-nodes-go-unasked.md). Both have their own fixes.

**Test.** `NodeDiskTest.NodesThatAreCutOffTogetherSaySoWithinTheirLeaseButNotWithMostWitnesses`.
