# A restored etcd brought back a replaced part

**Found by** a model tester of the control plane. etcd was backed up between two writes of a part, and restored. The commit published the
first.

**Cause.** Finishing a part kept the catalog's stamp, so no witness stored it, and the backup passed for the newest catalog.

**Fix.** A part that replaces another is news: it gets a new stamp, and goes to the witnesses and the nodes. First finishes still do not,
since 4,096 of them would each go to every node. Losing one makes the commit name the missing part.

**Test.** `LateRequestsTest.ARewrittenPartOutlastsARestoredOrErasedEtcd`.

**Cost.** A rewrite waits for the witnesses to sync.
