# A killed writer's holes were served through a slice of its map, or a draft

Found by a model tester of the input formats. Holes were looked for only if the map reached the file's end by its `offset`, which a slice inherits. A draft's `write` checked nothing.

A slice's place in the file now comes from its address, and holes are looked for from its first byte to its last. A part checks each map's file at its first write, and again at the part's end if the map still lives.
Checking at each write would read every process's maps each time, on overlayfs.

**Cost.** A draft that reads a file while it has a writer now needs `np.asarray()`.

Test: `test_so_is_a_slice_of_its_map_and_one_that_goes_to_a_draft`.
