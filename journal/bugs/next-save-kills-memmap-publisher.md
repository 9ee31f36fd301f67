# The next save killed a publisher that read a memory map

**Found by** a model tester. `np.save` emptied the file during `sheaf.publish`, and the trainer died of SIGBUS.

**Cause.** The map's own pages were handed to the writer.

**Fix.** A read-only map's slices are [copied by the kernel](map-read-after-overlay-copy-up.md), so a short file is an error.

**Test.** `test_a_map_is_read_from_its_file_which_may_be_emptied`.

**Cost.** Each chunk is copied. A writable map is still read as memory.
