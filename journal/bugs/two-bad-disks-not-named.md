# A publish that two failing disks refused named no cause

**Found by** a model tester of power cuts and disk faults. It waited for two witnesses to "return", which were both up.

**Cause.** The witnesses' writes failed before a draft could begin, and the refusal gave only their names.

**Fix.** It adds each awaited node's disk failure.

**Test.** `Publication.ARefusalForWantOfWitnessesNamesTheirDisksFailures`.

**Cost.** None.
