# Servers in a real memory cgroup

2027-01-09

## Method

One server of a local cluster was started inside a cgroup of its own (v1, no swap), with no limit in its configuration, so it took that from the group. Kills were read from `memory.oom_control`.
The peak is the process's `VmHWM`, which includes about 22 MiB of its program's file. The machine was shared and busy, and each figure is one run.

Each load is that of its bug's check, divided equally among the tables and models. The usual number of tables is 40, and 33 models are the most that a cluster may have.

| Load | What it is |
|---|---|
| Compaction | 8 million rows of 32 bytes, nine deltas that each add and delete 5%, the sweep, and a restart |
| Restart | 3 million rows of 32 bytes, 14 held deltas on versions that have retired, and a restart |
| Deletes | A delta that deletes 30 million IDs, of which few have a row, and a restart |
| Lookups | Two clients for each model, each with one lookup of 4,000 rows of 1 KiB in flight through a router, for 20 s |
| Repair | 25.5 million rows of 4 bytes, sent to a peer that came back empty |

## Results

Peaks are in MiB. Only one run was killed.

| Load | Container | Tables x models | At `50b1e735`, `-O3` | With the fixes, `-O1` |
|---|---|---|---|---|
| Compaction | 700 | 1 x 1 | 627 | 587 |
| | | 400 x 1 | 561 | 564 |
| | | 40 x 33 | 606 | 593 |
| Restart | 625 | 1 x 1 | 489 | 508 |
| | | 400 x 1 | 551 | 546 |
| | | 12 x 33 | Not run | 542 |
| Deletes | 250 | 1 x 1 | 95 | 96 |
| | | 400 x 1 | 47 | 42 |
| | | 400 x 33 | 233 | 144 |
| Lookups | 256 | 1 x 16 | 238 | 118 |
| | | 40 x 33 | 262, and 22,110 of 22,196 refused | 168, and 18 of 941 refused |
| | | 400 x 33 | 263, and 24,155 of 24,239 refused | 167, and none refused |
| Repair | 700 | 1 x 1 | **Killed** | 631 |

In compaction at 40 x 33, the last model got `no_space` both times, since the others keep room for their deltas. A restart at 40 x 33 outlasted its 500 s while it was still publishing.

Two bugs showed: [a repair's sender](bugs/repair-gets-its-sender-killed.md), and [a router with many models](bugs/router-stays-full-after-many-models.md). The repair's figure is from before the second fix. cgroup v2 is still untried.
