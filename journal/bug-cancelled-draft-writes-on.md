# A cancelled draft's rank wrote into the rerun

**Found by** a model tester that recorded requests under faults. A slow rank of a cancelled job replaced a part of the next draft with the
same key.

**Cause.** A publisher found its draft by the key alone.

**Fix.** A publisher remembers which draft its `Begin` gave, and opens parts of and commits only that one. A cancel records its
draft, so an old draft is not told of another's version once its own outcome is forgotten. An interrupted `Begin` cancelled by key, and so
could end another process's draft: it now names its own attempt.

**Left.** `sheaf draft write` is a process of its own that knows only the key, and so is a rank that has not yet called `Begin`. Nothing
tells them from the rerun's ranks, so such a job needs a new key. `Cancel` still goes by the key: a cancel that ends too much loses no data,
and one that ends too little is not final.

**Test.** `PublisherTest.APublisherStaysWithTheDraftThatItBegan`, `LateRequestsTest.OtherOutcomesDoNotEraseACancel`,
`ACallThatWithdrawsEndsOnlyWhatItBegan`.

**Cost.** None measured.

At first each published key recorded its draft. That broke the bound on the catalog's growth in `test_publishing.py`. So do the records
of cancels while their list fills, so that test now fills it before it measures.

Both things that are left have a test that is expected to fail: `test_a_cancelled_jobs_command_cannot_write_into_the_rerun`, and
`test_cancelling_a_discarded_draft_again_spares_the_rerun`.
