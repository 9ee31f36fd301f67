# A rerun delta undoes no later one

2027-01-10

## The problem

Sealed deltas 1, 2 and 1 again all succeeded, and the third brought back the rows that the second had changed. A scheduler does that whenever it
reruns a task that has no `--key`. The table's record knew the files, but [let the very save be replayed](bugs/leftover-delta-sent-again.md), for the sake of replays after a rebuild.

The guard must also outlast an online trainer: eight versions a second from many writers, for a day. That is 691,200 versions.

## The options

| Option | Room | Outcome |
|---|---|---|
| Refuse one of the table's last four stamps | None more | It lapses after half a second of such a trainer. More stamps are paid for in each table of each retained version. |
| A six-byte hash of every delta for a day | 4.1 MB | Each witness syncs the whole catalog at every save, and the guard still lapses in silence. Not built. |
| Refuse any delta that is older than the table's last | 8 bytes a table | Two writers overtake each other all the time. Not built. |
| A latest time for each writer | 16 bytes a writer | Nothing names a writer. Its host and folder change with each rerun, and many writers share a certificate. Not built. |
| Refuse the same rows twice, whatever their files | None more | Deleting an ID, adding it and deleting it again is ordinary. Not built. |
| **Remember the last 2,000 exactly, and of the rest only the latest time** | 21 bytes a key, so 42 KB a model, and 8 bytes a table | **Chosen.** |

It is the replay window of network protocols. What has left the window is not forgotten but summed up: a delta that was saved no later than that time is refused, and told that it *may*
have been published. So the guard holds for any number of writers, at any rate, for ever. What the rate shortens is the time for which a *new* delta may wait:
until 2,000 versions have passed with later deltas, which is 250 s at eight a second, and 83 days at one an hour. It is then refused with a flag, which is the safe side.

The window is the list of retry keys, which already had each version's checksum of its input. So nothing more is read or hashed, and it covers Parquet, S3 and drafts of many parts, sealed or not.
A delta's time is that of the seal that first had its files, or else the files' own.

## What still passes

Each table records when its latest delta was saved. A rebuild clears that, and a rollback restores it with the rows. Only a delta that is older than this is looked at. So these need no flag:

- A replay in order, after a rebuild or a rollback. After a rollback, only the withdrawn deltas are free.
- The last delta again, as after an unknown outcome.
- An hourly table's late delta, beside another table's stream.
- The same rows, saved anew.

## Wrong guesses

- I first compared with the newest version that had the same rows. If a program had since sent those rows from memory, that hid the files' own entry. A test showed it.
- A writer whose clock is an hour ahead would have moved the window's time into the future, and stopped all the others. That time is now held to the moment of each publish.
  Such a writer's own reruns pass if they come after its entry has left the window, and before the hour is over.
- Times alone cannot order a replay. After a rebuild, the third of three deltas that shared a seal was refused, as was one that another writer had overtaken. [A review](changes-reviewed-for-0.3.0.md) found that.
  A replay now also goes on in the order in which its deltas were last published, which the window already records.

## Three reruns that still passed

[The review](changes-reviewed-for-0.3.0.md) found them. Each is now refused.

| Rerun | Options | Chosen |
|---|---|---|
| For some of its tables | A checksum for each table of each key is 8 MB at 500 tables. With 32 bits, 500 tables against five overtaking writers' would collide once in 3,400 deltas. Refusing any delta with a known time and fewer tables stops a queue of deltas under one seal. | Keys keep 64 bits for each table, 4,096 of them a model, so 33 KB. A one-table delta needs none. Beyond those, the rule on time and fewer tables applies. |
| From an unsealed copy | Nothing in its bytes tells a copy from the same rows saved anew. But a trainer does not produce the same vectors twice, while it may well delete the same IDs. | Unsealed files with the very vectors of a remembered delta take that one's time. A seal, a chosen key or a base says that they are new. |
| First after a rebuild or `--diff` | Asking every replay for a base breaks jobs that publish an old save and then its deltas. | A rebuild now has a time too: that of its seal, its files, or else its upload. A rerun that is older is refused, unless it names a base. The last rebuild's rows, saved again, keep their first time. |

Two things that 0.2.0 took now need a flag: going back by hand to an unsealed delta's very rows, and replaying deltas on an export that ended after they were saved. Both look exactly like the rerun, and a refusal loses nothing.
One table's repeated deletes count only if the delta has nothing new, or a queue under one seal would be refused.

## Each table has its own time

[A second look](outside-check-of-0.3.0.md#after-the-last-fixes) found more. Most had one cause: a delta's time was that of its latest table, so it changed with the tables that were sent along. The publisher now gives each table's.

| Rerun | Now |
|---|---|
| Whole, after it was first sent by `--table` | Each table is looked for from its own time on. |
| From an unsealed copy with fewer tables, or more | It is a copy if all the tables of one of the two are in the other. Any one shared table would be too little: a new delta may take a small table back to earlier values. |
| From an unsealed copy, after 2,000 versions | The pages of keys have its checksum. They lack its time, so it counts as older than everything. |
| Some tables of an unsealed delta whose checksums are gone | The key keeps the earliest of its tables' times too. A narrower delta with no seal, key or base that was saved within that span is refused. That can be another writer's, if 4,096 tables have overtaken it. |
| The same, after 2,000 versions | The pages hold one time for a delta, so they no longer clear files with no seal, key or base. Those may wait for 2,000 versions, as before the pages. |
| After the last rebuild's rows were saved again, whole or by `--diff` | The table keeps both times. The delta's own files are older than the second, and are refused. |

The last nearly went another way: to drop the rule that such rows keep their first time. But a job that fetches a save and its deltas again would then publish the save, be refused its deltas, and leave old rows served. Its deltas are copies, so copies still go by the first time.

A rebuild with `--replay-since` cleared the table's time as any rebuild does, though its rows keep the deltas. A third look found that, and it now keeps the time.

One rank's unsealed leftover passed in a draft whose other parts were new, since only whole tables had checksums. Times cannot show it: a slow rank's sound files are old too.
So unsealed parts' checksums now share the 4,096 places of the tables', and a draft with such a part counts as a rerun of the delta that had it. Which tables that part touches is not known, so all of them count.

## What is left

- The refusal comes at the commit, since only then are the rows' checksums known. A dry run misses it. The check is part of composing a version, so it will be repeated when a delta is laid on a later base.
- Arrays have no time, and files that a rerun seals again have a new one. They look like new changes, and need a key.
- So does an unsealed copy that only deletes, since the same IDs may well be deleted twice. So does a copy of some tables whose checksums are gone: keeping them all takes 8 MB at 500 tables, in a catalog that is synced at each save.
- After a table has gone back to its last rebuild's rows, a stray copy of a delta is the very call that a replay begins with. So is the delta itself, if those rows came as whole arrays. These have expected failures.
- [A mirror carries](mirror.md#retry-keys) only the keys that the source's catalog still has.
- Keys have no time either, so for arrays a day needs the 4.1 MB, and a catalog that is synced in pieces. Random keys need not be kept beyond the window.

A test allowed etcd 50 bytes for each version until the window is full, and it now takes 61. Even one time of 8 bytes would not have fitted, so the bound was raised by the 21 that were added. [The review](changes-reviewed-for-0.3.0.md#the-bound-on-etcds-bytes) then made it exact.

8,110 simulation seeds that CI does not run passed but for 2014051, which fails in the same way on 0.2.0: "the leader awaits node1, node2". Its publishers send no files, so they show only that the new fields do no harm.

**Tests.** `src/control/reruns_test.cc`, and `test_a_rerun_delta_undoes_no_later_one`.
