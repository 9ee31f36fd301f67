# With etcd lost, a spare brought a clone's catalog to the whole cluster

**Found by** us, in going through the known issues for fixes left to try. It was what [an earlier fix](clones-spare-reports-first.md) had left, as a run with a harmless twin.

**Cause.** A leader knew a clone by the addresses in etcd. Without those it handed the spare's catalog to the witnesses, whose disks then proved it.

**Fix.** Each node says whether its own catalog lists it where it is. A witness that is, and that never knew the leader whose catalog has its disk elsewhere, disputes that catalog.
The leader then hands it to nobody. Once most dispute it, the leader drops it, and the spare is another history.

The twin needs most witnesses to have gone back to old disks at their old addresses. That is a restore with no stamp, and the spare keeps its copies. A leader with a backup of etcd already decided so. [Believing a witness that stayed](old-machines-outvote-witness-that-stayed.md) was tried, and undone.

| Option | Why not |
|---|---|
| Any witness at another address disputes it | So would every snapshot that is restored onto a new machine. Its own catalog lists the old one. |
| Hand out nothing until most witnesses have reported | With etcd lost, the survivors of a disaster could not repair each other. |

**A wrong guess.** The expected failure showed no loss. Its witnesses had gone on since the copy, so they were refused, and the leader waited. The loss needs their catalog to be an ancestor of the clone's.

**Cost.** One field is appended to `Heartbeat`. While etcd is lost and a witness disputes the newest catalog, no repair is noted.

**Tests.** `SpareWithACopysCatalog.NorWhileEtcdIsLost` and `NorIfTheWitnessesThenReturnOneByOne`, and `test_nor_if_etcd_is_lost_and_it_reports_first`.
