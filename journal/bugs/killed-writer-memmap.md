# Half-written files were published

Found by a model tester of unproven promises. A writer sized a file, filled half of it through a map and was killed. The rest was served as zeros.

Only a read lease was asked about writers, twice, and any answer but "busy" counted as "nobody". `writers.cc` now uses what else Linux shows:

| Case | Evidence |
|---|---|
| The writer died | The file has a hole. A checksum, or an archive's CRC, vouches for zeros that are meant. |
| A map on tmpfs, which moves no time | inotify reports the writer's close. |
| A map on overlayfs with its descriptor closed | `/proc/*/maps`, as far as it can be read. |
| Root without `CAP_LEASE` | The thread takes the owner's file-system identity for that one call. |
| Neither owner nor root | The maps, and a notice that the check was left out. |

Holding the lease throughout would block a writer's `open` for up to 45 s, and need a descriptor for each file. Refusing a publisher that cannot
ask would stop every setup with two users. Neither was built.

**Cost.** A sparse file, or one with runs of zeros on a file system that compresses, needs a checksum. Each file on tmpfs takes an inotify watch.

**What remains.** A writer that died while overwriting a full file or inside its last block, or that has paused on another machine, leaves a file like any other.

Tests: `test_unfinished_files.py`.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
