# A table's input may not lose what it had

2027-01-08

## The problem

Three plain uses gave wrong rows with exit code 0. Each was reproduced from outside, on `58e08e7`:

- A daily rebuild that had lost `ids.npy` was published as a new model, as the manual advises. ID 7 got ID 992's row. The guard on numbering looked only within one model.
- A served table that had lost four of its eight Parquet parts was published again. Exactly half of the rows passes the guard on shrinking.
- A trainer that always wrote `SHA256SUMS` last died before a delta's deletes and the list. With no list nothing was checked, so a list protected only the saves that did not need it.

About twenty entries in [bugs/](bugs/) end in the same way: the broken folder has the names, times and bytes of some sound one. Each rule about names or times caught one
layout, and the next tester found a sound layout that it refused. Nothing in such a folder can decide. Two things outside it can: the trainer's word, and the publish before.

## The options

| Option | Outcome |
|---|---|
| More rules about names and times | Not built, for the reason above. The present ones stay, as a first publish's only evidence. |
| Demand a list of every publish | Exact, but it stops every present job, and Spark's cannot write one. Not built. |
| Refuse any loss of rows | Tables shrink daily as IDs are evicted, so the flag would become a habit. Not built. |
| Refuse any loss of files | A job on fewer machines writes the same rows in fewer files. Not built. |
| Refuse the loss of both, of the IDs, or of the list | **Chosen.** A job that really changes needs one flag, once. |

The catalog keeps a count of files and two flags for each table, in 7 to 13 bytes. The controller judges, [as it does the other rules](rules-on-input.md), and a writer only reports.
Deltas and whole tables have a flag each, since different jobs write them. Rows are compared with the served table, not the last input, because deltas have moved it on.
A rollback restores the count with the rows, but keeps the flags: the trainer's habits do not go back.

### Which model a new one is held to

| Option | Outcome |
|---|---|
| Every other model with a table of that name | A prototype for IDs broke 5 of 271 tests: unrelated models share names such as `user`. |
| Only one that the caller names | Whoever forgets the flag gets the old bug. |
| `--like`, or else the newest whose name differs only in digits | **Chosen.** The prototype broke none of the 271. It is a rule about names, but a wrong guess costs only a flag, and the publish says what it guessed. |

"Newest" goes by a model's first version, since older ones still take deltas. The choice is made whenever a publish adds a table, not only at the model's first,
or a model that is published table by table would escape. It is one function, `ChoosePredecessor`, so that a plan and a hot list can later come from the same model.

### Wrong guesses

A table may shrink without a flag if a list, an index or a total covers it. Believing any such record was wrong three times:

- **A rank's own total.** `emb_shard1-0-of-2` and `emb_shard1-1-of-2` are a complete series, and half of a table. The first version passed them, and a test showed it. A total now counts only if no other number in the name could be a part's.
- **A list in a part's folder** is lost with its part, and the survivor's list has every file that is left.
- **A list above the path** has every file of `out/gpu1`, but also those of `out/gpu0`. It covers a table only if the path has the table's name.

## The seal

`sheaf seal` writes plain `SHA256SUMS`, so that `sha256sum -c` and earlier releases read it, with the line that counts the files, as an export has. The command, Python and
exports share the writer. The data is synced first: after a power cut, a list without its files would only be refused, but the trainer was told that it had saved.

A test that cuts the list at every byte found that the count was not enough. A line that is cut to `DIGEST  ./` still counted, and named a folder that exists. Counting only lines with a line break
then refused a list that an editor had saved without its last one. A last line now counts if it names a file that no other line does.

A seal stands in for `_SUCCESS`. The first version went further, and a model tester found that it took folders which `58e08e7` had refused:

- **Any file named `SHA256SUMS` was a marker,** even one that was skipped or listed only a README. Ranks may each add a line to a plain list, so only a seal that is checked whole counts now.
- **A list excused Parquet's names and gaps,** as `_metadata` does. But `_metadata` says what the writer meant, and a seal only what it found. So `user.parquet` and `item.parquet`
  became one table, and so did `rank-0-of-4` alone. Such folders need `expected_rows` again.

On a disk a seal is found at any height above the path. In S3 that would
list every prefix up to the bucket, so there it must lie in the path or beside it.

Seconds, from the page cache on ext4, in three alternating runs of an `-O1` build. The 32 cores were shared, with a load of 40 to 68, so these are upper bounds.

| Folder | `sheaf seal` | Just written, one run | `openssl sha256`, one process | `sha256sum -c`, one run |
|---|---|---|---|---|
| 2 files of 4 KiB | 0.032 to 0.058 | 0.056 | 0.017 to 0.020 | 0.010 |
| 10,000 of 16 KiB | 0.96 to 1.12 | 1.04 | 0.25 to 0.32 | 0.56 |
| 1 of 2 GiB | 1.29 to 1.41 | 1.60 | 1.44 to 1.50 | 5.45 |
| 64 of 64 MiB | 0.16 to 0.26 | 0.33 | 2.83 to 3.09 | 9.29 |

One core hashes 1.67 GB/s, by `openssl speed`. One file reaches 1.5 to 1.67, and 64 reach 17 to 27, which is above any disk. A publish checks a list with the same code, in 0.16 to 0.20 s for those 64.
Tiny files cost 0.1 ms each, mostly on one thread, in some thirty system calls that look for writers before and after the hashing. That was left alone.
A tree hash would spread one large file over the cores, but no common tool would check it, so it was not built.

## What is left

With no earlier table and no list, a broken save that looks sound is published. That is now [an assumption](../docs/reference/known-issues.md#saves-that-look-whole), and the tests of lost files in
`test_input_records.py` pin it, by trying the same folder in an unrelated model. So is a folder that was sealed after it broke. A held version's records count in its own model only for tables that it does not serve,
or a held trial would stop the daily job. At first they did not count at all, and a new model's second `--hold` could lose its IDs. A table that the predecessor lacks is held to no older relative.
