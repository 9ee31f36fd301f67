# A program that keeps a disk full takes the room for a rollback

**Open.** Found by a model tester. A log grew by 4 KB a millisecond whenever there was room, and a rollback then failed with `no_space`.

**Cause.** The reserve is used by deleting it, which gives its blocks to whoever writes next.

Each row is one run of twelve rollbacks in a row, beside such a writer on every node's disk.

| Option | Result |
|---|---|
| Today's reserve, which has [1 MiB more](full-xfs-refuses-rollback.md) | On ext4, eight worked and the ninth failed. A faster writer would take the room sooner. |
| Give up only the blocks that one record needs | Not built. The race is shorter, but each save can still lose some. |
| On a full disk, overwrite one of two spare files in place, and exchange the names | Built, in `experiments/records-in-place`. All twelve worked, on ext4 and on XFS. It also passes the known gap, and 400 simulated power cuts. |

**Why the last was not kept.** It touches every record that a node needs to start, and only on a full disk, where it would be least tried. The bug costs a refused rollback, and a mistake here a node's list of copies.
Shortening a file frees blocks, so it needs a padded format, which 0.1.0 cannot read. It adds two files for each record, and the old reserve must stay for copy-on-write file systems.
A former record is overwritten in place, which would spoil a backup made of hard links.

**Test.** `GuardedDisk.KnownGapRecordsCanGrowThoughSomethingElseWritesDuringASave`, which is expected to fail.
