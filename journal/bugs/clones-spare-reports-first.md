# A new leader took a clone's catalog from a spare that reported first

**Found by** repeating a test: in 2 runs of 10, the live cluster went on with the clone's rows. The spare's seed had led it to an unstamped clone.

**Cause.** A leader knows a clone by the reports of the original witnesses, and had none yet.

**Fix.** In its first 3 s, it puts off a catalog that moves a witness which it has not heard.

**Test.** `SpareWithACopysCatalog.NorOneThatItReachesFirst`. The test on real processes now lets the witnesses report first.

**Left.** Witnesses that stay away for longer [look as if they had moved](../histories-that-look-alike.md). `KnownGapNorOneWhoseWitnessesAreLongAway` shows it.
