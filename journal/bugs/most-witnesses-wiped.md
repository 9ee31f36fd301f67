# Wiping most witnesses stops publishing until an administrator acts

**Still open. Found by** the outside checker, with five shards: one replica of each was dead, a second was wiped, and etcd was lost. Five of the nine witnesses
were among the wiped. The checker was then changed to run `recover --accept-loss` in that case, and a model that reviewed the tests' history named this as an
eased test.

**Cause.** A save is in force once most witnesses and etcd have it, and a command or a cancel is confirmed then. Take two runs. In one, nothing follows catalog C.
In the other, a pin or a cancel is saved after C and confirmed, and the same disks are destroyed before any other node hears of it. With etcd erased, or restored
to C, every disk that is left is the same in both. A leader that goes on in the first also goes on in the second, and retires the pinned version or publishes the
cancelled draft. It cannot trust an etcd that looks intact, since a restored one looks the same.

**Options.** The second was [built and run](../histories-that-look-alike.md#six-more-attempts), and the others were rejected on paper.

| Option | Why not |
|---|---|
| Go on once every node has reported | That finds any confirmed version of which a holder is left, but not the pin or the cancel above. |
| Accept the loss automatically | It skips numbers, so none is reused. But it undoes a confirmed command with nobody told. |
| Let the leader that was in office all along go on | It would know that it made no later save. But a second leader on a second etcd may have, with just those witnesses. It also does not cover the disaster, in which the controllers die. |
| Keep silent witnesses, so that they stay whole shards | Heals this disaster, since the dead replicas return. If they did not, six of nine would be gone, where now four or five are. |
| Confirm a command only once two replicas of every shard have it | Every command would need every shard. And which nodes those are is read from the catalog that is in doubt, which is how [the first design](../witnesses.md) failed. |

**What is owed, and tested.** Rows and replication come back unaided whatever happens to the witnesses. So does publishing, as long as most witnesses keep their
disks. From full health that covers one wiped replica of every shard, with etcd lost as well:
`test_with_etcd_and_one_replica_of_each_of_five_shards_wiped_it_heals_unaided`. The disasters of `make test` must end with no loss accepted. Only a run with five
shards or more, in which two replicas of each have failed, can reach the administrator's step.

**Test of the bug.** `tests/bugs/test_most_witnesses_wiped.py` is expected to fail.
