# `drain` took an unlisted node for a drained one

Found by a model tester of moves. During a drain etcd was erased, and the new leader answered before it had heard any node. Its status listed none, and the
command read "not listed" as "drained", and exited 0 while the spare had a fraction of the rows.

**Fix.** `CopiesLeftToDrain` needs positive evidence: a catalog in which the node is draining and has no copies. A leader with no catalog, or one that awaits
witnesses, cannot tell, so the command goes on waiting. Such a leader's older catalog used to give the opposite mistake, "has been undrained". A leader that
has proof and does not list the node gives an error.

**Test.** `DrainProgress.*`. The judgement was moved out of the command's loop so that it could be tested, so the failure was seen only in the outside check.
