# `drain` and `safe-to-stop` counted nodes that nobody could reach

**Found by** a model tester, whose nodes came back listening on the wrong interface. They could still report and fetch copies. `safe-to-stop` approved the last reachable replica, three drains onto such spares
succeeded, and every lookup then failed while `status` counted no shard as unavailable.

**Cause.** The leader's calls to each node's address fed only a warning.

**Fix.** A node counts for a stop, or for the release of another's copy, only once its process has answered. After three missed calls it is no live copy and no successor, and after `replace_after_s` a spare takes its seat.

**Cost.** A leader may be barred from calling nodes, so none of this holds until some node has answered it. One that can reach only some nodes takes the others for broken, though readers may reach them.

**Wrong guess.** That three missed calls were enough of a test. A rolling restart asks about the next node sooner.

**Tests.** `UnreachedNode.*`.
