# A hopeless commit does not end without a majority of witnesses

**Found by** a model that listed the tests which had been eased. With two nodes of three down, a commit says `unknown_outcome` and its draft stays open. Before
[the witnesses](../witnesses.md), the leader aborted it.

**Why it stays so.** An abort promises that the draft is never served. A leader without proof may have a restored etcd, and the two silent nodes may know that this very
draft was published. So it can neither abort nor tell the caller that nothing happened. The wait ends: the caller has its answer after its patience, and the draft
ends by its commit or its idle timeout once the witnesses are back.

**Test.** `test_hopeless_commits.py` has the old assertions back where most witnesses stay up, and demands `unavailable` where the old test also took
`unknown_outcome`. With a lone witness, it demands that the commit ends with no cancel once the nodes return. That was expected to be a failure, but they fetch the survivor's rows, and the
commit succeeds: it was not hopeless.
