# A deposed leader woke, and said that a published key had failed

**Found by** a model tester. The leader was paused while its successor published. On waking, it answered a repeat of that publish with `conflict`, and a commit or a cancel with `not_found`. `6ff5b9c` does so too.

**Cause.** Only a write to etcd showed a leader that it was deposed, and a refusal writes nothing.

**Fix.** Once its lease may have ended, by its own clock, a leader tells callers to ask again. A call that it already holds waits for a renewal, for up to a second.

**Cost.** While renewals take over 0.8 s each, commands are delayed now and then, `status` too.

**Test.** `LeaseTermsTest.ALeaderThatMayHaveBeenReplacedTellsCallersNothingFromItsCatalog`.
