# A backup of etcd gives proof to nodes whose loss was accepted

**Found by** a model tester of the operator's tools. Two of three witnesses were given up, and the cluster went on. Later etcd was restored from before that, and the two lost machines booted first. They proved the backup's catalog
and confirmed a publish, which the present nodes' history displaced when they returned.

**Cause.** Accepting a loss ends the overlap of majorities, and only etcd and the surviving nodes remember it.

**Why no fix is possible.** The backup and the lost nodes are byte for byte as they were just before the loss was accepted, and nothing that the command writes can reach them. In that state, one witness of three is away, and publishing is promised.
Only a running router or reader can tell, and [its word is now heeded](claim-forfeits-absent-witness.md).

| Considered | Verdict |
|---|---|
| Notice a restore by etcd's cluster ID or revision | Covers only `etcdctl snapshot restore` under controllers that kept running, and not a copied disk or a cold start. Not built. |
| After any cold start, wait for every witness | One dead machine after a power cut would need an administrator. |

An empty etcd does show itself, so the manual no longer calls a backup harmless. That is a weaker promise, and no fix.

**Test.** `test_a_backup_of_etcd_gives_no_proof_to_nodes_whose_loss_was_accepted` is expected to fail.

**Since.** The rules of a [cold start](../cold-starts.md) have replaced this, and close what was left. The tests are in `ColdStart` and `test_unseen_restores.py`.
