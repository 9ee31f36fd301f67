# Deltas used up the room for a rollback

**Found by** a model tester, also in 0.1.0. On full disks, six trainers' small deltas left most witnesses no reserve within 40 s. The leader lost its proof, and a rollback failed.

**Cause.** The reserve is deleted to let one record be written. A draft's rows took the freed blocks before the reserve could, and were published, so the space never came back.

**Fix.** From when the reserve gives way until it is whole again, no segment is created or written. Each such write first lets the reserve take what has become free.
Refusing rows only while a record is under way was considered. They would then get what a retirement frees, ahead of the reserve.

**Cost.** On a full disk, each refused write of rows rewrites the reserve, and a record that needs it waits for a write of rows that has begun. [Another program](other-writer-takes-rollbacks-room.md) can still take it.

**Test.** `FullDiskTest.RowsGetNoneOfTheRoomThatARecordHasBorrowed`.
