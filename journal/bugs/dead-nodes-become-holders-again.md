# Long-dead nodes became holders again

**Found by** a model tester. When a fifth replica died, four that had been replaced were listed again, and `forget` refused them.

**Cause.** The leader took a released node's last report for evidence, however old.

**Fix.** A released node is listed again only while it is up.

**Test.** `Handover.ADeadNodeThatWasReleasedDoesNotBecomeAHolderAgain`.
