# Seeds that failed

2027-01-10

Five of 10,000 failed at `fd3aecbd`, and a sixth once those were mended, since a fix changes the draws. None showed a wrong answer or a lost version.
`Simulation.SeedsThatOnceFailedPass` runs all six. A seed's run changes with the code, so each bug also has a scripted test.

| Seed | It said | Outcome |
|---|---|---|
| 5001385, 5001483 | The leader does not hear every node | Fixed: [an empty node joined a left-out one](bugs/empty-node-joins-left-out-node.md). |
| 1001012 | A node keeps files at rest | Fixed: [an unfinished list stayed](bugs/unfinished-list-stays.md). |
| 5000893 | A rebuild with no faults failed | Fixed: [an old probe failed a new candidate](bugs/old-probe-fails-new-candidate.md). |
| 5000812 | There is no cluster | The run was wrong. etcd had been erased and both disks wiped, so nothing knew of the cluster. A run now repeats `init` if no disk has a catalog or a witness record of one. |
| 9000060 | A node is ready without a copy | The check was wrong. The version had been retired, and the node knew it. The check read the catalog that readers are shown, which follows a moment later. It now reads the one that the node acts on. |

## The 10,000

| From | 1 | 1,000,000 | 2,000,000 | 3,000,000 | 4,000,000 | 5,000,000 | 6,000,000 | 7,000,000 | 9,000,000 |
|---|---|---|---|---|---|---|---|---|---|
| Seeds | 2,500 | 1,500 | 1,000 | 1,000 | 1,000 | 2,000 | 400 | 200 | 400 |

All passed with these fixes, and with [the trust in a witness that stayed](bugs/old-machines-outvote-witness-that-stayed.md).

## The last

Once that trust was undone, 2000192 failed: a serial that was taken is free again. Two of three nodes have swapped addresses and gone back to old disks, and etcd is lost. The leader took the third node's newer catalog for a clone's.
It passes since [a catalog with no cold start behind it is believed](bugs/old-machines-outvote-witness-that-stayed.md), and is among `SeedsThatOnceFailedPass`.
That was seen before [gossip changed](upkeep-below-lookups.md) and the seed drew other faults. `RecoveryTest.OldDisksAtNewAddresses…` now scripts the case.

## Still open

2014051 ends with "after the faults: the leader awaits node1, node2", on 0.2.0 and until gossip changed. Replay it at `f33c41fc`.
It has one shard of two replicas on five nodes. `init` runs twice, since etcd is lost after the first. Then, for 35 s, node1 goes back to old disks, nodes swap addresses and etcd is lost many times.
Once the faults end and everything runs, the leader awaits two running witnesses for 90 s. No version had been published, and no answer was wrong. The cause was not found.

Since the gossip changed, the seed draws other faults and passes. That is no fix, and it is why the bug has a row in the known issues but no expected failure.
The row's way round is what the leader's message names, and was not tried on this run. It needs a scripted case in `tests/sim/recovery_test.cc`.
