# Inputs that look alike

2027-01-09

Where input can mean two things, Sheaf refuses it and names the flag that decides. That stops where one meaning is an ordinary save, since a flag that every job needs is given blindly.
Each row is two runs in which Sheaf sees the same bytes, names, times and catalog, and which need different outcomes.

| Case | The sound run | The broken run | What narrows it |
|---|---|---|---|
| A first save | A trainer saves `user/vectors.npy`, whose row i is ID i. | It dies before `ids.npy`. No table came before. A lost last part and a mixed copy are alike. | A later save is held to this one, now also through a rollback, a new type and a model's later publishes. |
| A leftover part | Rank 1 ends an hour before rank 0, and the job writes `_SUCCESS`. | Rank 1's file is from the job of an hour ago, and today's rank 1 wrote nothing. | [The previous seal shows it](exact-seals.md), unless the job removed that. |
| A leftover delta | A delta is written, and marked and sent an hour later. | This hour's job wrote nothing but the marker. | [Seals show it](bugs/sent-delta-is-forgotten.md). So may a retry key or `--base`. A model tester refuted this pair for a delta that was sent before, so [the catalog remembers the last four](bugs/leftover-delta-sent-again.md). |
| A copy that is sealed again | A job copies a sealed folder, saves over all of it, and seals. One table has new rows. | The copy damages that table, or the job dies after its IDs, and it is sealed. All times are new. | [Times that were kept, or another tool's list](bugs/seal-replaces-contradicted-list.md). |
| Ranks that seal their own folders | Rank 1 seals an hour before rank 0, or has nothing new to save. | Rank 1 wrote nothing, and its folder is the last job's. | One seal for the job. [Comparing with the served table](bugs/draft-mixes-seals-that-share-nothing.md) refused a sound draft. |
| A folder that is emptied during a draft | Two machines start from one checkpoint. Each saves its own rank over it, and seals the whole. | One folder is emptied, saved and sealed again between the parts. | A new folder for each save. |
| A renamed folder below a seal | A job saves vectors into a new folder, links its fixed IDs in, and removes the last. | It renames the last folder, saves vectors over it, and dies before its IDs. | Saving into an empty folder. |
| A file that is gone beside a lone one | An old checkpoint is removed, and the best is published. | The file had its IDs, or another rank's rows. | A folder for each table, or a served table's IDs and size. |
| A plain list that is cut at a line | A job saves one table of two, and lists it. | A job saves both. The copy loses the second, with its lines. | A seal counts its files, and no plain list can now take its place. |
| Copies or columns named as parts | Two ranks save four rows of two values each, as `vectors-0-of-2.npy` and `vectors-1-of-2.npy`. | They save the column halves of four rows of four values. | A served table's shape, IDs, or a tensor called `weight`. |
| Other bytes under `--dtype` | 24 bytes are 16 codes, a scale and a bias. | The scale comes first. Any bytes are valid codes, and nearly any are valid floats. | TorchRec's names are refused, several tables must be named, and a predecessor's type is kept. |
| Rows that `d8e12f5` misnumbered | A trainer gave the IDs 0 and 1. | The release numbered the rows itself. It stored the same IDs, and no origin. | Publishing the table again. |
| A trace through another thread | A model multiplies by a constant NumPy array, while another thread serves lookups. | That thread copies its rows into the array. Sheaf gets the same calls, and none from the traced thread. | `sheaf.torch.Embeddings`. |
| Unequal batches | Two users and two ads have the lengths `[1, 1, 1, 1]`. | One user and three ads have them too. | `batch_sizes`, which `sheaf.torch` lacks. Lengths that do not divide, and nested ones, are refused. |

In the next pairs the refusal is the lesser harm, and [the rules](../src/input/README.md#reused-folders) have the flag. `test_saves.py` tries most of them, with and without it.

| Sheaf sees | The sound run | The broken run |
|---|---|---|
| New vectors, and the previous seal's IDs | The IDs are fixed, and are left or [copied with their time](bugs/seal-refuses-copied-ids.md). | The job died before its IDs, perhaps in a restored folder. |
| A pandas index that is stored as a range. Until 0.3.0 it was trusted. Files of several row groups already needed a column, so few jobs need the keyword. | pandas saved the rows in that order. | pyarrow sorted them, and kept the range. The test compares both files' bytes. |
| A new part beside the previous seal's | The table grows by parts. | The job has one more rank, and only that one wrote. |
| An old `k=b` beside a new `k=a` | Each partition has its own job. | The writer b wrote nothing. |
| A delta from before its table's last change, under a new seal | It waited, and is still wanted. | The job wrote no delta this time. |
| [A sealed table that is gone](bugs/seal-refuses-pruned-folder.md), or [a file of one](bugs/reseal-hides-lost-file-beside-news.md) | It was removed on purpose. | A copy lost it. |
| [A file that another tool's list omits](bugs/seal-adopts-leftover-that-list-omits.md) | The list is of only some files. | The file is yesterday's. |
| A file that another tool's list contradicts | The list is yesterday's. | It is today's, and the file is damaged. |
| [A first seal of parts 40 minutes apart](bugs/first-seal-refuses-slow-save.md) | The save was slow. | The older is the last job's. |
| [A first seal of a table that is newer than `_SUCCESS`](bugs/first-seal-refuses-table-after-marker.md) | An earlier step of the job wrote the marker. | An earlier job did, and this one died. |
| [A part that is newer than its marker](bugs/input-parallel-copy-refused.md) | A copy was slow. | A later run rewrote it, and died. |
| [`rank1/rows-1-of-2`](bugs/input-counted-safetensors-in-ranks-refused.md) | The total counts across ranks. | Each rank lost one of two files. |

[A key of the first release](bugs/old-key-other-rows.md) is such a pair too.
[A new mode on NFS](bugs/input-hard-link-fails-publish.md) would need a hash of the very bytes that are sent. [Credentials that expire](bugs/s3-credentials-expire.md) need a second source, which a promise rules out.
