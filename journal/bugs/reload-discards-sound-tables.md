# Mending one table's memory threw away all the others

**Found by** a model tester of power cuts and disks, as a lead from reading the code. A unit test then showed it: with one table damaged in
memory and another on disk, the node lost every copy, though it had each row sound in one place.

**Cause.** Any damage in memory made the node load everything again.

**Fix.** It loads only the tables of that name. Reads are refused for that long, and only for the copies that have such a table.

**Test.** `Scrub.ReloadsOnlyTheDamagedTableSoAnotherOutlivesItsDamagedFile`.

**Cost.** None.
