# A seal adopted a leftover that the job's own list left out

**Found by** a model tester of recent fixes. Yesterday's `deleted.npy` was refused unsealed, and applied once sealed.

**Cause.** [Accepting a list of only some files](seal-refuses-delta-with-partial-list.md) brought it. Both leave the same folder.

**Fix.** That is undone.

**Test.** `a_delta_with_a_list_of_some_files` in `test_saves.py`.
