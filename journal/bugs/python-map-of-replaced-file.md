# A memory map was judged by whatever file had its name

Found by a model tester of recent fixes, whose script was lost; the cases were rebuilt from its title. A trainer that renamed, replaced or removed `latest.npy` failed the publish of a sound `np.memmap` of it.
And a write to the mapped file under its new name went unseen.

The checks for writers and holes followed `memmap.filename`. They now follow the descriptor that Python's map keeps, which is found by the map's inode in `/proc/self`. Losing its name is no change to such a file.

**Cost.** One more descriptor for each map during a publish. Without `/proc`, or for a map that keeps no descriptor, the name still decides.

Test: `test_a_map_is_judged_by_its_own_file_whatever_has_its_name`.
