# New vectors were served under the previous save's IDs

**Found by** a model tester. A trainer died between `vectors.npy` and `ids.npy`, and its job sealed the reused folder.

**Cause.** IDs were allowed to outlast a save.

**Fix.** [One rule](../exact-seals.md#what-a-reused-folder-kept), with no exception for IDs, in whole tables too.

**Test.** `RandomSavesTest.AReusedFolderIsRead…` leaves IDs unwritten too.

**Cost.** A trainer that writes its IDs once into a folder that it seals again needs `--skip ids.npy:time`.

**Left.** A folder that is never sealed may still keep its IDs.
