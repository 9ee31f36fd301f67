# Two former machines outvoted the witness that had the newest version

**Found by** a model tester of [our fix against clones](clones-spare-wins-lost-etcd.md). Two of three nodes were moved by copying their disks, and a version was published. Then etcd was lost, and the two former machines started beside the third node.
The cluster went on from the older version, and kept the newer as another history.

**Cause.** Most witnesses' disks were where the newer catalog did not have them, and knew nothing of it, which is how a leader knows a clone. That was so before if the former machines reported first. Our fix made it so in either order.

**Attempt.** With etcd lost, a catalog was no clone's if one of its own witnesses had it on record, and reported from where it was listed. That passed the tester's case in five orders.
It [let a clone's witness replace the live rows](clones-witness-wins-lost-etcd.md), so it was undone, and is `experiments/histories/witness-that-stayed.patch`.

**Open.** The newer version stays on its disk, and `status` names it. `cb1553f8` went on from it if its node reported first, so our fix against clones made this case worse.

**Not tried.** The former machines' own catalogs list the witness that stayed at the same address, and would not list a clone's there. A heartbeat does not carry that listing.
If only other nodes know the version, or etcd is a backup from before the move, it [looks like a clone](../histories-that-look-alike.md#what-is-left) even so.

**Tests.** `OldMachines.KnownGap…`, in both orders, and `Recovery.KnownGapTheOldMachines…`.
