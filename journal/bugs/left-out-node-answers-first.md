# A node that a restore left out could answer first

2027-01-10. `test_a_node_that_was_left_out_holds_no_reader_back_and_joins_once_it_is_wiped` failed once in three runs of CI.

A new client read the version that the restore had discarded, from the node that was left out. The answer was marked `in_doubt`, as a last survivor's is.
On overrun cores that happened in 7 of 11 runs, beside none of 11 at `13e7dd59`, though at least one on each side was cut off unfinished. In three runs that asked again, it lasted 130 to 370 ms from when the restored nodes listened.

**Cause.** Three things met. The restored nodes give no view until they have compared catalogs. The router, which outlived the restore, still gave its old view, and a router's word alone called for no second opinion.
And the node that was left out gave no view, since the leader had refused it, but still gave rows to whoever named its version.
Faster starts probably only made the window easier to meet: none of this code had changed.

**Wrong turns.** The first guess was that the node itself offered the old view, which would have needed only a longer wait. The test was then made to wait for the restored nodes,
beside a second one that allowed marked answers. Both were weaker than the manual's promise, and are undone.

**Fix.**

- A restored server's greeting names its ancestors. A new reader that has heard one takes no view of such an ancestor, unless a lease or a leader stands behind it. Nor does it take a router's view of another restore of the same snapshots. `export` and `verify` share the rule.
- A reader whose only views are from routers in doubt asks the seeds and the leader first. Otherwise a slow handshake would hide the greeting.
- A node gives no rows once its heir has both a seed and the leader. That covers gRPC callers, who have no greeting to go by.

**Not chosen.** To seek a second opinion whenever no view has a lease. After a power cut, thousands of new clients would then dial the controllers during their election.
And to forget a greeting when its server dies: the old rows would be no less discarded.

**Tests.** `DirectoryAfterRestores.ANewClientWaitsForARestoredNodeThatHasNoViewYet`, `NodeLeaseTest.OneWhoseHeirHasASeedAndTheLeaderGivesNoRows` and four of `FirstViews`.

**Left.** A router that has not yet met the restored cluster is a running reader. It passes marked rows on from a node that has not met it either, as it would from a last survivor.
