# The chart has a spare in each zone

2027-01-10. Code: `deploy/helm/sheaf/values.yaml`.

**Problem.** If a replica is away at a publish and no node can take its copy, [the version is confirmed with two](whole-copies.md). The chart's default was one shard and no spare,
so that happened in every rollout and drain. With more shards a seated node can park the copy, but only with memory beyond its own rebuild, which a well-sized node lacks.

| Option | Verdict |
|---|---|
| Refuse to publish with two copies | [Tried earlier](whole-copies.md): one dead replica stops all publishing. |
| One spare for the cluster | Not built. A rollout takes a whole zone away, with its spare. The zones' equal sizes are also what the budgets and the rollout count on. |
| **One spare in each zone** | Chosen. Two are left when a zone is away. It costs three pods, which doubles the smallest cluster: it now needs six machines, or named zones with `shareMachines`. |

It covers a dead node, and small clusters through a lost zone. A large cluster that loses a zone has more absent replicas than two spares can hold, so the known issue stays.
A local cluster still has no spare, since all its copies are on one disk.

An upgrade from 0.2.0 adds the pods, and waits for them if there is no room. The changelog has that step.

## Runs

`make test-kubernetes` now upgrades from 0.2.0, and ends by publishing with one replica away and then stopping the other two. It ran on eight cores that were shared with builds.

| Run | Load average | Outcome |
|---|---|---|
| 1 | About 90 | The upgrade worked, but the test expected etcd's pods to be replaced too. That was true only from the release before. |
| 2 | Up to 315 | The upgrade passed its 400 s, with etcd failing its health checks. |
| 3 | 40 to 140 | Eight steps passed. In the bad upgrade, etcd timed out for minutes, and no leader lasted. With a zone down and another witness restarted, publishing waited for that zone. |
| 4 | Up to 139 | The upgrade ended, but 28 lookups failed in it, while all servers were silent together for seconds. |
| 5 | 140 to 260 | Only the steps that count pods, with no checked load: a drain, growth, a refused rollback, the last replicas, a restore, a new start and the new step. All passed. |
| 6 | About 100 | The bad upgrade passed. Then the new step ran with `sparesPerZone: 0`, and failed as it should: no node had the version. |

So **no whole run has passed with spares.** The test's Kubernetes is one control group, which gets one process's share of busy cores, and that is the likely cause of runs 2 to 4.
Four steps were never reached: replacing a member of etcd, the two on certificates, and deleting every pod.
