# A leader that had heard no node confirmed keep-versions

**Found by** a model tester of the operator's tools. The count was lost when the nodes returned, and versions retired. The first fix had guarded only `recover`.

The cause, the fix and the test are [those of the next version](blank-leader-confirms-next-version.md).
