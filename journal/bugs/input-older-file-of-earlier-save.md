# A file of the save before passed under a copied marker

Found by a model tester of the clients and connectors. `rsync -a` took today's `.metadata` first, and died before the last piece. Yesterday's stayed, with its time, and was published. Only files newer than the marker were looked at.

A file is now refused if the next one under the marker was written over 30 minutes later, and the marker was not written in place, which its equal change and modification times would show. The ways on are those
for [a later file](input-stale-success-large-parts.md). `_DONE`, `DONE` and `SUCCESS` passed as markers without being held to their times, and now are.

The 30 minutes are a guess, half of the time between hourly saves. A rule without one was considered: a file that arrived before the marker was written at its source. But the change time is lost by the next copy, and S3 has none.

**Cost.** A copied or uploaded save with such a pause needs the list, a `touch` or the flag. So does one that keeps an unchanged table, and so do Parquet parts that a later job added to the same folder.

At first only files in one folder were compared, to spare unchanged tables. The same tester showed that a copy is likeliest to die between folders. Parquet's `key=value` folders are still judged one by one.

**What remains.** Saves under 30 minutes apart, an old partition, and an old `ids.npy`. The last two are also what appending, or a fixed list of IDs, looks like.

Tests: `ACopiedMarkerDoesNotVouchForAFileOfAnEarlierSave` and `AMarkerOfAnotherNameCountsToo` in `MarkersTest`.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
