# An etcd leader with a hung disk renewed a deposed controller's lease

**Found by** a model tester. One machine had the leading controller, etcd's leader and a replica. Its disk hung, and it lost the other servers.
Two controllers led for as long as that lasted, and after a rollback had returned, 5 of 16 direct clients read the withdrawn rows.

**Cause.** The controller took each renewal as proof of its lease. etcd's leader renews from memory, and one that is stuck in `fdatasync`
never learns that the other members have replaced it.

**Fix.** The controller also reads the leader key every 0.4 s, which takes a quorum. Its lease ends 2 s after the older of the last good renewal
and the last good read was sent. It resigns if the key is not its own, or once reads have failed for 5.5 s, when it answers nobody anyway.

| Option | Outcome |
|---|---|
| Read after each renewal, or after each check for a restore | Rejected: on a slow etcd, two calls in a row outlast the lease. |
| Resign at the first failed read | Rejected: an election in etcd would depose a leader whose lease still holds. |
| Read on a thread of its own | Chosen. |

**Cost.** 2.5 more reads a second. While etcd's reads take over 0.8 s each, the leader at times refuses commands, which callers retry,
and gives routers no lease. Before, only slow renewals did that.

**Tests.** `Leadership.RenewalsWithoutAQuorumKeepNobodyLeading`, `ConfirmationTest`, and the tester's check on real processes.
