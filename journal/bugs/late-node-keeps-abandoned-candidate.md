# A node keeps a candidate that a restore went on without

**Open.** Found by a model tester, by reading. A test of a node's agent shows it. It has not been run on a real cluster.

**How it shows.** A node's snapshot is a little later than the restored ones, and has a sealed candidate that had no number yet. The node starts late and joins, since it knows no version that the cluster lacks.
The candidate stays on its disk for good. So would one on a node that returns after its loss was accepted.

**Cause.** A copy from the abandoned history goes only on `--discard-history`, and this node is listed under no history.

| Option | Verdict |
|---|---|
| Delete every copy with a skipped serial once the node has joined | Built, as `free-abandoned` in `experiments/histories`. It frees the candidate, and also one that was published while the node was away, which may be that version's last copy. The two runs leave the node the same disk. |
| Delete those that the node's former catalog had as candidates with no number | It would delete the same copy. |
| Count the node as another history | It would be out of service until an administrator acts, for rows that were most likely never published. |
| Let `sheaf recover` list such copies, and discard them on request | Not built. It is a new command for what an empty disk already does. |

Keeping the copy costs room, and loses nothing.

**Tests.** `AbandonedCandidateTest.KnownGapItIsFreed`, and its twin `ItIsKeptIfItWasPublishedWhileTheNodeWasAway`.
