# A caller that was over its limit read withdrawn rows from a cut-off replica

**Found by** a model tester. One replica missed a rollback, while a caller's busy clients used up its limit at the others. Up to 12 of 90 quiet clients of that name got the withdrawn rows, with 3 s to spare.

**Cause.** A server refuses for a limit before it looks at the version. That ended the question for a second opinion, and the cut-off replica's word then had to do, as if nobody else were in reach.
A refusal for overload did the same. [The first fix for refused questions](limited-caller-stale.md) covered only a lookup with no word at all.

**Fix.** Such a lookup fails with that `overloaded`, unless another server vouches for the version. Nor does a refusal for a limit show that an unhealthy server [knows no better](doubted-fresh-nodes-go-unasked.md).
By itself that [starved the caller](limit-starves-survivors-reader.md), so servers now answer questions under any limit but 0.

**Cost.** While only cut-off servers give rows, a lookup that has them can still fail for overload or a limit, even with `allow_partial`.

**Tests.** `CutOffNodeTest.ItsWordWillNotDoIfAnotherRefusesTheQuestionForALimitOrOverload` and `AllInDoubtTest.ARefusalForALimitIsNoOpinion`.
