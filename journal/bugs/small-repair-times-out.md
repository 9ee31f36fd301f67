# A small repair timed out where a large one worked

**Found by** a model tester. Beside busy peers, 100 missed rows took 91 s, and 200,000 took 25 s.

**Cause.** A difference that fitted one piece was forgotten as soon as it was read, even if its caller had given up. Each retry [went over both versions](replica-trails-deltas.md) again, behind the earlier ones.

**Fix.** A source keeps any difference until the receiver ends the scan. **Cost.** One more message for each patched table.

**Test.** `CopyTest.ListsEvenAShortDifferenceOnlyOnceForAllTheTriesOfAScan`.
