# A program that keeps a disk full takes the room for a rollback

**Open.** Found by a model tester. A log grew by 4 KB a millisecond whenever there was room, and a rollback then failed with `no_space`.

**Cause.** The reserve is used by deleting it, which gives its blocks to whoever writes next.

**Options,** none of them built:

| Option | Verdict |
|---|---|
| Give up only the blocks that one record needs | The race is shorter, but each save can still lose some. |
| Overwrite a spare file in place, and exchange the names | It never gives a block up, so this is the fix to try. But shortening a file frees blocks, so records need a padded format. And the old file may be overwritten only once the exchange is durable, which needs tests with power cuts. |

**Test.** `GuardedDisk.KnownGapRecordsCanGrowThoughSomethingElseWritesDuringASave`, which is expected to fail.
