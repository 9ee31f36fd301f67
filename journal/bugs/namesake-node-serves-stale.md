# A node that was made again under its name hid the old process's lease

**Found by** a model tester, also in 0.1.0. A machine with a node and a ranker was cut off, and the node was started elsewhere. A rollback returned, and the ranker got the withdrawn version, unmarked, for over a second.
If the old process still reached the witnesses, that followed nearly every publish.

**Cause.** Leases were kept by name, and the new process's report spoke for the name. [Routers](twin-router-serves-stale.md) had had the same bug.

**Fix.** A report speaks only for its *place*: its name, address and machine. A command outwaits what this leader gave to another place, what an earlier one may have given to the place that the catalog lists, and what witnesses report by place.
A new place is recorded only once the old one's lease has ended, since the listing is all that tells the next leader.

| Option | Why not |
|---|---|
| Go by the process, as for routers | Every restart in place would hold up a publish, though the port shows that the old process has ended. |
| A node that is listed elsewhere takes no lease | It marks the answers of one that has really moved while no controller runs, and does nothing until the old process has heard. |

**Cost.** A node that moves at once is recorded up to 3.25 s after its old process last spoke, and not 1 s. After an election that finds a node moved, the first command waits as for a silent node. One field is appended to `CatalogNews`.

**Tests.** `NamesakeTest.*`, `LeaseTermsTest.APublishAwaitsANamesake…`, `RemovalTest.ItOutwaitsTheLeasesOfAProcessThatHadANodesName` and `AlsoThoseThatPeersGaveIt`, `NodeLeaseTest.AWitnessTellsTheLeaderWhichProcessItVouchesFor`.

**Later,** a [witness that had restarted](restarted-witness-forgets-namesake.md) was found to hide such a lease.
