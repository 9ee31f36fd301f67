# Two former machines outvoted the witness that had the newest version

**Found by** a model tester of [our fix against clones](clones-spare-wins-lost-etcd.md). Two of three nodes were moved by copying their disks, and a version was published. Then etcd was lost, and the two former machines started beside the third node.
The cluster went on from the older version, and kept the newer as another history.

**Cause.** Most witnesses' disks were where the newer catalog did not have them, and knew nothing of it, which is how a leader knows a clone. That was so before if the former machines reported first. Our fix made it so in either order.

**Fix.** With etcd lost, a catalog is no clone's if one of its own witnesses has it on record, and reports from where it is listed. A node that only follows a clone has no such record.

**Cost.** A live node that a clone's leader has used as a witness is believed too.

**Left.** If only other nodes know the version, or etcd is a backup from before the move, it [looks like a clone](../histories-that-look-alike.md#what-is-left). `Recovery.KnownGapTheOldMachines…` shows the first.

**Test.** `OldMachines.DoNotOutvoteAWitnessThatStayedWhileEtcdIsLost`, in both orders.
