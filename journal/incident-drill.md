# A drill of eight incidents

2027-01-07, at `fa86fe0`. Pages: `docs/operate/incidents.md`, `docs/operate/monitoring.md`.

One model caused a different fault in each of eight small clusters, without reading the incident page. Another had only the manual, the clusters and a user's complaint.

**It does not count as a pass.** Every server had stopped just before the second began, for a reason that we did not find; it was the moment at which the first one's shell ended. Starting them
again cleared three faults, which were therefore named from logs alone.

| Fault | Named | Shown by | Mended |
|---|---|---|---|
| A delta deleted 45% of a table | Yes | `history`, `verify` | Rollback |
| Both routers dead | Yes, from logs | The ranker's errors | By the restart |
| etcd's quorum lost | Yes, from logs | The controllers' logs | By the restart |
| A shard's three replicas stopped | Only as "probably paused" | The ranker's errors | By the restart |
| Two replicas' disks full of a stray file | Yes | `status`, then `ls` | Yes |
| A ranker's certificate expired | Yes | Its log, `clients` | Yes |
| Nodes advertised the wrong port | Yes | Only by reading their settings | Yes |
| An administrator's limit | Yes | The error, `history`, `clients` | Yes |

None took over two minutes.

## What it showed

- `status` was green while every lookup failed, since nodes reach the leader whatever address they advertise. The command now dials each server and warns; the web page and the metrics do not.
- Renewing a certificate by the manual's steps dropped the cluster's name from it. The name is now kept.
- `history` says that a delta patched a table, and not how many rows it deleted. `verify` does not count missing rows apart from changed ones.
- `status` shows what a node stores beside "the disk is full", and not what else fills it.
