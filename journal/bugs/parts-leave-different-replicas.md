# A draft failed when each part missed another replica

**Found by** a model that listed the known faults, and wrote a check for this one. Each of three replicas was paused during one part. Every
part finished, and the commit found no replica that could seal.

**Cause.** A replica that missed a part could only fetch the sealed copy, and somebody had to have all the parts to make one.

**Fix.** A holder that has some of a sealing draft's parts asks its peers for the others. They read the writer's messages back from the
draft's file, under the same numbers, so nothing is taken twice and the writer's tally still checks the result. Making the writer wait for
the last complete replica would only have moved the failure.

That test passed while real nodes still failed: the new message had the number of another, which only the real server routes.

**Test.** `NodeTest.HoldersThatEachMissedAPartGetItFromEachOther`.

**Cost.** One more message between nodes, and 8 bytes for each chunk of an open draft.
