# A half-filled file passed once it had been read

A lead from a model tester: "a memmap that is open for writing passes once it has been read". As worded it did not show through the command, whose lease finds the writer however often the
file is read. Two things near it did, and a second tester found the first too.

**A reserved block is a hole only until it is cached.** After `posix_fallocate`, ext4 answers `SEEK_HOLE` from the page cache. So any read, even the read-ahead of the header, hid what a dead writer had
left unwritten. The extents still say so, and are now asked too. They also say so of data that is only in the cache, so a suspect file is flushed and asked again.

**Python published `np.load(file, mmap_mode="r")` with no look at the file.** An array that maps a file only to read it now puts that file under the same watch for writers and changes. A writable map is the
caller's own array, and is not watched. A map of the whole file must also have no hole, as a tester then asked; `np.asarray()` of it says that the zeros are meant.

**What remains.** On tmpfs, reading a hole through a map allocates it, and then nothing tells it from written zeros. Nor does anything after a copy that writes the zeros out.

Tests: `test_a_file_whose_blocks_were_reserved_and_not_filled_is_refused_once_read_too` and the next.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
