# A restart needed far more memory than the publish

**Found by** a model tester of unproven claims. A table of one-byte rows that was published with 338 MiB took 635 MiB to load.

**Cause.** All of a table's IDs stayed in memory beside its slots.

**Fix.** They are freed before the slots are taken, and read again chunk by chunk. The peak is 355 MiB.

**Test.** `Footprint.ARestartDoesNotHoldATablesIdsBesideItsRows`.

**Cost.** A load, and a delta's seal, read and check the IDs twice.
