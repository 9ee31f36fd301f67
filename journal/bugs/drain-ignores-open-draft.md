# `drain` returned while its node held a draft

**Found by** a model tester of the operator's tools. A shard's nodes were drained during its first publish. Each drain returned at once, and the version was then confirmed on those very nodes.

**Cause.** `status` counted a node's copies of retained versions only.

**Fix.** A draining node's copies include the drafts that list it.

**Test.** `Seating.ANodeIsNotDrainedWhileItHoldsADraft`.
