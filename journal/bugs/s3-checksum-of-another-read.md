# The bytes that matched a checksum were not those that were uploaded

A lead from a model tester. An object is read once for its `SHA256SUMS`, and again for its rows. A relay that flipped one bit in the second read, under the right ETag, had it published.

Hashing the rows as they stream past does not work: a digest needs the whole file in order, and tensors, pieces and columns are not read so. Instead requests are now for whole pages of
32 KiB, and each page's 64-bit sum is kept. A page that comes back different fails the publish. That covers headers too, which are read before the checksums.

**Cost.** 8 bytes of memory for each 32 KiB read, or 150 MB for 600 GB, and one more hash of each byte.

Local files are not treated so. The kernel is trusted to give the same bytes for an unchanged file, as it is for the process's own memory. A FUSE mount of a store weakens that.

Test: `test_the_bytes_that_are_uploaded_are_those_that_matched_their_checksum`.
