# A draft joined parts with IDs and a part without

**Found by** a model tester of the clients. One rank's folder had lost its `ids.npy`. Its rows were numbered from 0, and the commit
succeeded.

**Cause.** A numbered part was checked only against the served table.

**Fix.** Each part records, for each table, whether its rows had IDs. A commit whose parts disagree fails, names both, and leaves the draft
open.

**Test.** `InputRulesTest.ThePartsThatCountSayWhetherATableHasIdsAndMustAgree`.

**Cost.** A byte in the catalog for each table of each part.
