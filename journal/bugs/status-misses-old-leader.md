# `status` had no warning when an upgrade had missed the leader

**Found by** a model tester. The missed controller is likely to lead, once the others have restarted.

**Cause.** Only a new leader names outdated servers.

**Fix.** The command reads the level in the leader's hello, and warns by itself.

**Test.** `Reach.ALeaderOfAnOlderLevelIsNamed`.
