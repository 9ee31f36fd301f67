# A rollout went on while a spare was still empty

**Found by** a model tester. A machine lost its seat while it was rebuilt, and was ready at once on its return. The next replica stopped, which left one copy.

**Cause.** Two deltas outran the spare, and retired the versions that still listed the returning node. With no duty, it had nothing to wait for.

**Fix.** Deltas [wait for the third copy](../whole-copies.md), which has the cost and the tests. And the node [stays a holder](roll-onto-small-nodes-loses-shard.md) until its successor is full.
