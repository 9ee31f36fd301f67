# An empty node whose seeds were dead no longer joined its peers

**Found by** a model tester who read [the first fix against rehearsals](emptied-node-joins-rehearsal.md), which caused it. No release had the bug.

**Cause.** The node believed no caller until a seed had answered, so with no controller it stayed empty.

**Fix.** The caller's catalog can itself show that it is the seeds' cluster. That account has the rule, and when the node still waits.

**Test.** `EmptyNodeTest.JoinsACallerThatHasOneOfItsSeedsForAWitness`. `NodeRepairTest`'s wiped nodes again learn the catalog from peers alone.
