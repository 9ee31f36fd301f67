# A module read the cluster that a link used to name

**Found by** a model tester of recent fixes. A link was moved from cluster A to B. A module that named B then got the link's client, and A's rows.

**Cause.** [Sharing clients by file](modules-of-one-cluster-go-back.md) brought it. It compared where names lead now, and not where they led at the connect.

**Fix.** A client is kept under the real path of its file at that time, and connects by the name that it was given.

**Test.** `test_a_link_that_has_moved_does_not_lend_its_client`.
