# Lookups of a table with long rows aborted routers and rankers

**Found by** a model tester of the clients, with one table of 64 KiB rows beside 1,500 of 16 bytes.

**Cause.** The queue reckoned every ID at the model's mean row, so a "4 MiB" batch held over 5 GiB, and met [the same check](parked-lookups-abort.md) as parked lookups did.

**Fix.** Batches are bounded as described there, and the queue counts the real rows of the tables that a lookup names, in the version that it will read.

**Test.** `BatchRunnerTest.AnyNumberOfTheLargestLookupsCanStartTogether`. **Cost.** One hash lookup for each feature, not measured.
