# A witness that was rebuilt from a snapshot gave both sides of a cut a majority

**Found by** a model tester, also in 0.1.0. Two of three witnesses were cut off, and one was started elsewhere from a snapshot of its disk. A publish returned, and the two originals went on vouching for the older version.

**Cause.** A leader that stayed in office regained proof from any majority of the disks' IDs. An election in the same state would have been a cold start.

**Fix.** If its majority rests on a witness that has restarted at another address, the leader holds that election. And a witness that its catalog lists elsewhere abstains, so the original makes no majority later.
Doing so only if the record had gone back was rejected: an idle cluster's snapshot has the same record, and a new leader never saw the last.

**Cost.** Beside one dead witness of three, moving a second stops publishing until the first returns or its loss is accepted. If most witnesses move at once, the version number jumps.

**Tests.** `LeaseTermsTest.AWitnessThatRestartsElsewhereGivesNoProofBesideASilentOne`, `NodeLeaseTest.OneThatIsListedElsewhereHasNoVoteOfItsOwn`.

**Later,** a copy that started [just after the cut](copy-of-witness-beats-second-cut.md) got past this.

**Left.** If *every* witness that is cut off is started elsewhere from a snapshot, or one at its own address, that [looks like a move or a restart](../histories-that-look-alike.md#what-is-left). `LeaseTermsTest.KnownGapNorDoCopiesOfAllTheSilentOnes` shows it.
