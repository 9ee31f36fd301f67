# A lost shard stayed unavailable for a version that had no rows

**Found by** a model tester of the operator's tools. `default` had lost its tables, a shard lost all its disks, and the named model's export was restored. The shard's nodes stayed unready, and `safe-to-stop` refused. There was nothing to export, drop or roll back.

**Cause.** A node made a published copy only from a peer's, or from an equal one of its own, even if it was empty.

**Fix.** It seals the copy from nothing if the catalog's checksum is that of empty tables. That also covers a shard on which the plan puts no table, or no row. An unknown checksum equals nothing. A node that holds a retired copy [must not do so](empty-successor-deletes-restored-rows.md).

**Test.** `NodeTest.AWipedNodeNeedsNoPeerForACopyWithoutRows`.
