# The scrub slowed down with each retained version

**Found by** a model tester of the store. With 24 versions and an interval of 10 s, damage was found after 75 s.

**Cause.** Its pace counted shared rows once, but it reads them for each version.

**Fix.** The pace follows what the pass reads.

**Test.** `NodeDiskTest.TheScrubKeepsItsIntervalHoweverManyVersionsShareRows`.

**Cost.** The scrub uses more processor time where many versions are retained.
