# A half-written map of deletes removed ID 0

Found by a model tester of the Python package. The writer of `deleted.npy` was killed. Its holes read as ID 0, and the other deletes were lost.

[The checks on maps](memmap-slice-or-draft.md) covered only IDs and vectors. Now `deleted=` and a part's `delete` get them too.

**Cost.** A map of deletes whose file has a writer needs `np.asarray()`.

Test: `test_a_map_of_deletes_is_checked_too`.
