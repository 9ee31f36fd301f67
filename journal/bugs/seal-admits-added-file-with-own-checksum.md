# A seal admitted an added file that had its own checksum

**Found by** a model tester. Another save's sealed part, or its deletes with their `.md5`, were copied into a sealed folder and published.

**Cause.** A file counted as listed if any record had it.

**Fix.** Each seal must list it. See [exact seals](../exact-seals.md).

**Test.** `SealTest.RefusesALaterPartThatIsALinkOrHasItsOwnSeal`.
