# A rationed client hung up on nodes in the middle of their replies

**Found by** a model tester of [the shared allowance](many-clients-take-all-descriptors.md), which rations processes that were not. With 64 descriptors and 40 Mbit/s, 4 of 9 lookups of 20 MB failed with most of their time left.

**Cause.** Only a whole reply counted as a sign of life, so a link that was still receiving one passed for silent, and lost its place.

**Fix.** Any byte counts.

**Test.** `UnderARationANodeWhoseReplyIsArrivingKeepsItsPlace`.
