# Told of a version that it lacked, the leader gave it up while its witness was only away

**Found by** a model tester who set out to refute [the argument](old-witness-and-lost-etcd.md) that a restored etcd beside an equally old disk leaves no evidence.

**How it showed.** etcd and one witness went back to the same moment, while the witness with version 2 was rebooting. The routers had seen version 2, and said so. At the next publish the leader took that for
a restore of every disk, and branched. The witness came back as another history, and its table was served as in version 1.

**Cause.** A reader's claim only skipped numbers. It also shows that etcd is behind, and then proof must wait for every witness.

**Fix.** It now counts so. The claim has to come before the leader's first save, since that save already parts the histories. So if a witness is away and another has run for less than 3 s,
the leader waits 3 s for readers. A disk goes back only while its node is stopped, so a plain failover does not wait.

**Wrong guesses.** Giving up proof whenever a claim comes stops publishing and saves nothing: after the first save the witness is of another history anyway. Waiting 3 s at every election with a witness away would eat up
the promised 5 s.

**Cost.** 3 s at a cold start with a witness down. A reader that lies can, at an election with a witness down, stop publishing until that witness returns or an administrator gives `--next-version`. Only that witness could refute it.
`Recovery.AFalseClaimDoesNotStopPublishingWhileAWitnessIsAway` is expected to fail.

**What is left.** Readers that are heard later than that. The number is then skipped, and the version stays on the witness as another history.

**Test.** `Recovery.AVersionThatReadersHaveSeenIsAwaitedWhileAWitnessIsAway`.

**Since.** The rules of a [cold start](../cold-starts.md) have replaced this, and close what was left. The tests are in `ColdStart` and `test_unseen_restores.py`.
