# A draft missed a change to a map that was made in the call

Found by a model tester of the Python package. The next save overwrote a file during `part.write(table, ids, np.load(file, mmap_mode="r"))`, and the version had rows of both.

The file was checked again [only at the part's end](memmap-slice-or-draft.md), and its watch had gone with the map. Now it is also checked after each call. The rows have been sent by then, so a failure spoils the part even if it is caught.

Keeping every watch to the end would refuse a program that reuses one file for each chunk, and hold a descriptor for each map.

**Cost.** A few system calls for each call that is given a map. This check does not read the processes' maps.

Test: `test_a_maps_file_may_change_between_writes_but_not_during_one`.
