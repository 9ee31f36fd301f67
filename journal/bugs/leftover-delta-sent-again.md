# A delta that a reused folder kept was applied again

**Found by** a model tester, who refuted our claim that this [looks like a late delta](../inputs-that-look-alike.md). A job wrote nothing but its marker or seal, and the last delta undid newer rows.

**Cause.** Nothing remembered that those files had been sent.

**Fix.** A table's record has two hashes for each of its last four deltas: one of the files, and one of the seal or marker. The same files under another seal or marker are refused if the table has changed since, unless `--skip '*:time'` is given.
Sealed files are known by their checksums and recorded times, and others by their inodes, sizes and times, so nothing more is read.

| Option | Outcome |
|---|---|
| Refuse any files that were sent before | It stops a job that is rerun after an unknown outcome, and a replay of deltas after a rebuild. |
| Refuse files that are older than the table's last change | It stops the replay too, and two jobs whose deltas overlap. |
| Refuse files that are much older than their marker | One more guess, which misses quick jobs. |

**Test.** `InputRecordsTest.FilesOfAnEarlierSaveUndoNoLaterChange`, and `test_a_delta_that_a_reused_folder_kept_undoes_no_rebuild`.

**Cost.** Each version's record has 4 more bytes for each table, and up to 84 for one that takes marked or sealed deltas. Controllers of `cb1553f8` drop the field.

**Left.** [With no seal](sent-delta-is-forgotten.md), a leftover that was never sent, or that four other deltas have followed, or whose folder has no marker or came back from an archive, which gives it new inodes. `test_a_delta_of_nothing_but_a_leftover_is_refused` is expected to fail.
