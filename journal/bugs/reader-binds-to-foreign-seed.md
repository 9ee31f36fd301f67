# A new reader bound to one foreign seed

**Found by** a model tester who went through the known limits, by reading. Two clusters with no name share an authority, and one seed has the other's disk.

**Cause.** A reader asked two or five seeds at random, and bound to whatever had answered after 200 ms. If the others that it drew were dead or slow, the foreign seed decided
alone, although sound ones were listed. A test with two live seeds among 41 showed it; it was not run on a real cluster.

**Fix.** When its first views rest on one node, the reader asks every seed, and waits up to a second for another. Seeds that disagree are an error, as before. A leftover router's word
no longer gives rows either, since [it must reach its own nodes](publish-returns-while-stale.md) to answer.

**Test.** `DirectoryTest.OneSeedsWordIsCheckedAgainstAllTheOthers`.

**Cost.** Connecting takes a second longer when one seed answers and the others are silent.

**What is left.** If every seed that answers is foreign, and the configuration and the certificate name no cluster, the reader has nothing by which to tell. It cannot refuse, since one
live seed must be enough. A name closes this.

**Since closed** [by design](../founding-on-request.md). Servers and plain-text clients must name their cluster.
