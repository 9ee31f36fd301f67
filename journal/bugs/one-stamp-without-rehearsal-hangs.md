# A restore hung if only some disks were stamped with `--rehearsal`

**Found by** a model tester who left the flag out on one machine. `status` showed three sound nodes, and yet two never took a catalog again, so every publish waited. No release had the bug.

**Cause.** Catalogs of [different origins](restore-prefers-earlier-clusters-snapshot.md) are never compared, and a rehearsal is its own origin. But the leader read a node's origin from its ancestors, and took none for "unknown", so it admitted the node.

**Fix.** A heartbeat names its origin. The leader goes by most of the stamped disks, as for an unrelated snapshot, and refuses the odd one with the cure.
Reading no ancestors as "its own origin" was rejected: 0.1.0 sends none, so an upgrade of a restored cluster would have refused its nodes.

**Cost.** One appended field.

**Test.** `OneOddStamp.IsRefusedAndTheOthersGoOn`, for either flag and either order.
