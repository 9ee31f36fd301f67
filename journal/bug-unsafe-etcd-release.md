# An unsafe etcd release only warns

**Found by** a model tester of the known limits, by reading. No such release was run.

**It is no bug in what Sheaf promises.** Those releases can lose commits, or let members differ. To a controller that is a restored etcd, or two etcds, and it trusts neither: a save is on the witnesses before
it goes to etcd, and each leader needs their proof. The simulation injects both faults. A garbled catalog fails its checksum, and controllers stay out of the election until etcd is erased.

Refusing to lead would stop publishing on a running cluster at the upgrade, to guard against a fault that is already masked. Like any old backup, such an etcd is not masked [beside an equally old disk](bug-old-witness-and-lost-etcd.md), which is why `status` warns.
