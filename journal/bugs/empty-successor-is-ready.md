# A spare was ready with no copy at all

**Found by** two model testers. A spare that filled a seat under deltas answered 200 once the version that it began with had retired.

**Cause.** A node that had ever been ready, as an idle spare has, excused every version whose draft it had seen. That was meant to keep a slow third replica from flickering.

**Fix.** [That excuse is gone](roll-onto-small-nodes-loses-shard.md). Nor does a peer's answer that it lacked a candidate count once that is published.

**Cost.** A replica that trails a publish is unready meanwhile. No reader goes by that.

**Test.** `NodeReadyTest.ANodeThatAPublishOutrunsIsUnreadyAndSoIsOneThatIsGivenAShard`, which replaces one that demanded the excuse.
