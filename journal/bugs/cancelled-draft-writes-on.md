# A cancelled draft's rank wrote into the rerun

**Found by** a model tester that recorded requests under faults. A slow rank of a cancelled job replaced a part of the next draft with the
same key.

**Cause.** A publisher found its draft by the key alone.

**Fix.** A publisher remembers which draft its `Begin` gave, and opens parts of and commits only that one. A cancel records its
draft, so an old draft is not told of another's version once its own outcome is forgotten. An interrupted `Begin` cancelled by key, and so
could end another process's draft: it now names its own attempt.

`sheaf draft write` is a process of its own that knows only the key, and so is a rank that has not yet called `Begin`. Its command can equal
that of the rerun's rank, byte for byte.

| Option | Outcome |
|---|---|
| `begin` prints a token, which `write` may give | No safer than a new key, and existing jobs would not give it. |
| A rerun's `write` must give it | Rejected: it breaks every job that is rerun with its key, which is what keys are for. |
| Compare the files' or the process's times with the cancel | Rejected: a rerun may send the same files, and a late rank may start late. |
| A rerun whose part is written with two contents is not published | Chosen. The rerun's own rank writes the part too, so the late one leaves this trace. |

A commit that gives the checksum of its whole input needs no such rule.

`Draft.cancel()` also went by the key, and so ended a rerun. It now names its draft, through `Publisher::Discard`. `Publisher::Cancel` and
`sheaf draft cancel` stay with the key: a supervisor that began an earlier draft means the present one.

A late rank could still fill a part that the rerun's own had not written. [That was fixed later](cancelled-rank-fills-rerun.md), with the second option.

**Test.** `PublisherTest.APublisherStaysWithTheDraftThatItBegan`; in `LateRequestsTest`, `OtherOutcomesDoNotEraseACancel`,
`ACallThatWithdrawsEndsOnlyWhatItBegan`, `ARerunIsNotPublishedIfAPartHadTwoContentsInEitherOrder` and
`ACancelOfOneDraftEndsThoseWhoWaitedForItButSparesARerun`; `test_a_cancelled_jobs_command_cannot_replace_a_part_of_the_rerun` and
`test_cancelling_a_discarded_draft_again_spares_the_rerun`.

**Cost.** A rerun that means to rewrite a part with other rows fails at its commit, and needs a new key.

At first each published key recorded its draft. That broke the bound on the catalog's growth in `test_publishing.py`. So do the records
of cancels while their list fills, so that test now fills it before it measures.
