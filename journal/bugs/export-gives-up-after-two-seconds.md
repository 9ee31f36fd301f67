# An export gave up after a stall of two seconds

**Found by** a model tester. A lookup that began at the same moment outlasted it.

**Cause.** The commands that ask nodes directly tried their seeds once.

**Fix.** They try five times while some seed is silent and nobody gives a view.

**Test.** `NodeProbe.AsksASilentSeedAgain`.

**Cost.** With every node silent, these commands fail after 10 s, not 2.
