# An empty spare kept a withdrawn snapshot alive

**Found by** a model tester who attacked the day's fixes. The spare took that catalog by gossip, and then counted as its source.

**Cause.** [The first fix](restore-keeps-withdrawn-snapshot.md) had stopped only the leader from handing it out.

**Fix.** [That for a late snapshot](late-snapshot-overwrites-restored-replica.md), which had been made meanwhile.

**Test.** The same.
