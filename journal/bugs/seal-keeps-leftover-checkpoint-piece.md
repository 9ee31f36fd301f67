# A leftover piece of a distributed checkpoint was served

**Found by** a model tester. A copy into a reused folder missed one rank's `.distcp` file, and was sealed and published.

**Cause.** The check for kept files was given only `.metadata`.

**Fix.** [One rule](../exact-seals.md#what-a-reused-folder-kept), over the same files that the catalog is told of.

**Test.** `test_a_sealed_checkpoints_pieces_must_be_of_one_save`.
