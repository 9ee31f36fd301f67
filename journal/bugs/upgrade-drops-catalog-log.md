# An upgraded node dropped its catalog's log

Found by a model tester of the operator's tools. It stopped a cluster of `6ff5b9c` at version 3, and started this release's nodes and routers before any controller. They served and exported version 2 as current, until a leader was heard.

**Cause.** The log's first patch names its base by a checksum. The node decoded the snapshot and encoded it again to get that base. Level 3 appends fields, so the checksum differed, and the log passed for the leftover of a crash. No golden archive had a log, and each was opened with a leader.

**Fix.**

- The base is made from the snapshot's stored bytes. `EditEncoding` adds no field to a struct, and keeps those that it does not know.
- A log now names the stamp that it leads to. One that is ahead of the snapshot and does not fit it is damage, and the catalog is fetched again.
- A node starts no log on a base that its snapshot would not give. That would have happened under a later release's leader, whose new fields are in a list that was empty.
- A node keeps no log while the catalog's level lets an older release open the snapshot, since that release has this bug.

| Other options | Why not |
|---|---|
| Try the encoding of level 2 as well | It needs a frozen copy of each struct for each release, and misses the builds between. |
| Store the base's bytes | It does nothing for files that exist. |

What remains is that `CommonPart` is part of the stored format. If it ever leaves out more, the logs of this release read as damage, not as an older catalog.

**Cost.** Until every shard node is upgraded, each change to the catalog is a whole snapshot.

**Siblings.** The other uses of an encoding were read, and none has the mistake.

| Use | Why it holds |
|---|---|
| Patches of catalogs and views on the wire | The receiver names its base's bytes, and checks the result's. Another release's encoding only costs traffic. |
| Records in etcd, `witness`, `copies`, segments' indexes | The checksum is of the stored bytes. |
| Retry keys' fingerprints | Of named fields, or of a struct that is frozen for format 1. |
| Shards' and inputs' checksums, exports | Of digests, and of files. |
| The manifest in a copy's note | It is only decoded. |
| The leader's comparisons of catalogs; caches' names for contents | One process makes both sides. |

Tests: `tests/golden/test_upgrade_without_controllers.py`, with `log.tar.xz` from `6ff5b9c` (`d8e12f5` had no log); `CatalogFilesTest`; and `PatchedNodeTest`.
