# A seal forgets the files of a folder that was renamed (open)

**Found by** a model tester of recent fixes. Below one sealed root, a step's folder was renamed or copied, a save wrote only its IDs there, and rows were served under the wrong ones.

**Cause.** The earlier seal's files are found by name.

**Outcome.** Finding them by checksum and time [was built](../../experiments/rank-seals/place-and-rename.patch), and catches it. But it refuses [a sound save that leaves the same folder](../inputs-that-look-alike.md), and the manual promises that a new folder needs no flag. Not shipped.
A kept file of vectors has no such twin, but only its name tells it from kept IDs. [Such a guess](../exact-seals.md#evidence-in-place-of-names) has served wrong rows before, and was not tried again.

**Test.** `test_a_torn_save_in_a_renamed_folder_is_refused` is expected to fail.
