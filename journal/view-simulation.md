# Running readers are compared with new ones

2027-01-09

[The rule](verdicts-and-their-evidence.md) is that within seconds, a running reader is served whenever a new one would be. No simulation ran `Directory`, so each breach had been found on processes.

| Option | Outcome |
|---|---|
| Put `Directory` into the partition simulation | Not built. Its servers have no addresses, clusters or restarts, and every count of its policies would move. |
| Link fake loops and sockets under the whole client | Not built. It would run `ServedModels` too, but its threads block, and their order would not replay. |
| Give `Directory` its clock, thread and calls through `DirectoryIo` | Built. It costs a virtual call beside each request for a view. A connect is the real `Sync()`, whose waits run the simulation. |

With the fix of each of these undone, the first 300 seeds fail: [live-cluster-stays-gone](bugs/live-cluster-stays-gone.md), [restored-model-stays-dropped](bugs/restored-model-stays-dropped.md),
[client-stays-with-dropped-model](bugs/client-stays-with-dropped-model.md), [one-bad-certificate-stops-connect](bugs/one-bad-certificate-stops-connect.md) and [dead-seed-hides-replicas](bugs/dead-seed-hides-replicas.md).
The third was missed until a fault left a stale survivor on purpose. It found [one new bug](bugs/stranger-hides-restored-leader.md).

Its first runs also showed where the rule does not hold, by design: a running reader does not follow a restore that [may be a rehearsal](bugs/readers-follow-stamped-rehearsal.md), or a second restore of the same snapshots while all of that is in doubt. A new reader has nothing to lose, and does.

It cannot catch a bug in a router's [engines for other models](bugs/new-model-asks-only-old-seeds.md), or in the choice of replicas.
