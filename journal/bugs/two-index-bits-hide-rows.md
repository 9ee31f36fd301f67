# Two flipped bits made a row look missing

**Found by** a model tester, who flipped two bits of one bucket, 64 apart, as a failing data line would.

**Cause.** A bucket's parity is the exclusive or of its 16-bit words, so the same bit of two words cancels. A row that is found has its CRC, but nothing else vouches for a miss.

**Fix.** Six of a bucket's 16 bits of marks now hold a Hamming code over its words. With the parity, that notices any two flipped bits. Only a search that finds nothing in a bucket checks it, so the loop for a hit is unchanged.

**Not chosen.** A CRC of each bucket would slow every hit. Rotating the words before the sum only changes which pairs cancel. Five bits are too few, since a flip in the code itself must differ from all 32 words.

**Cost.** About 25 instructions for each miss and insert, and ten marks in place of 16. It was not timed. Bits that flip in a request, a reply or an arena's lists are still [not covered](damaged-row-is-served.md).

**Test.** `FlippedBit.InABucketIsNotHiddenByTheSameBitOfAnotherWord`.
