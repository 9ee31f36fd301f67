# A restored cluster gave a seen number to other rows

**Found by** a model tester of unproven claims. Every disk went back to a snapshot, and the hourly publish came before the operator.

**Cause.** Only an administrator raised the number, though running readers knew better.

**Fix.** Servers report the highest version in any view that a caller of their founding has had, a router included. If the cluster has yet to give that number, the leader does what `--next-version` does, 1,000,000 above it, when the next draft begins.
A floor is no evidence, since a lookup may wait for the next version. Any reader can lie, so a claim counts once in a term, and skips at most 2^38.

**What failed.** At first the leader skipped at once. An existing test showed that a running router would then have the operator's lower `--next-version` refused.
It also believed the version in a router's heartbeat, and its views of named models. Those can be an erased cluster's, and `test_made_anew.py` then lost a draft to a false restore.
Leaving those two out was a guess, and that test still failed 4 of 16 runs on a busy machine. A claim was credited to the founding of the connection that it came on, and a router can change clusters with a request already queued. A claim now names its view's own founding, all the way to the leader. So clients of earlier releases give no evidence.
The first fix also [left deltas unguarded](skip-forgets-lost-deltas.md), and [ignored far numbers](skip-misses-far-number.md).

**Test.** `Recovery.ANumberThatARouterHasSeenIsNotGivenAgain`, `HelloTest.WhatCallersHaveSeenCountsOnlyWithinOneFounding`.
The first failed in a build with the fixes taken out.

**What is left.** If no reader or router outlives the restore, or none is heard before the publish, every byte that the cluster can see is as it was at the snapshot. Only the operator can tell it.
`test_unseen_restores.py` shows it, and is expected to fail.

**Since.** The rules of a [cold start](../cold-starts.md) have replaced this, and close what was left. The tests are in `ColdStart` and `test_unseen_restores.py`.
