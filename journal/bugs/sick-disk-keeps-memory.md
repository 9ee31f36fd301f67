# A failing disk kept retired versions in memory

**Found by** a model tester of power cuts and disks. One such replica refused every rebuild as "short of memory".

**Cause.** A retired copy went only once the catalog was stored.

**Fix.** Its memory goes on the known catalog, and its files on the stored one.

**Test.** `NodeDiskTest.ARetirementFreesTheMemoryOfANodeWhoseDiskFails`.

**Cost.** None.
