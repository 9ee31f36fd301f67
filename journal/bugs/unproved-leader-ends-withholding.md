# A node that returned to a leader without proof served a withdrawn version

**Found by** a model tester who attacked [the fix for new leaders](new-leader-forgets-overdue.md), with every disk slow, so that proof took seconds.

**Cause.** One field covered "no leader", and another "first vouched for". A leader that answers but does not vouch lay between them.

**Fix.** One field covers all the time up to the first vouching answer. **Test.** `NodeDiskTest.SoDoesOneThatLearnsOfItFromALeaderWithoutProof`.
