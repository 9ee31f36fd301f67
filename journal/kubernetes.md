# Kubernetes without an operator

2027-01-09

## The problem

Kubernetes knows readiness and labels, but not seats. On real pods, a rollout restarted a shard's replicas back to back, the only safe pace was one pod at a time (over five hours for 540 at 35 s each), each pod
needed a shell to write its file, and a repeated `init` founded a second cluster on empty volumes. The options below were reasoned about, and only the chosen ones were built.

## A zone at a time

| Option | Verdict |
|---|---|
| One StatefulSet | It rolls by ordinal, not by zone. |
| One for each zone, with rolling updates | All three roll at once. |
| An operator, or a Kubernetes client in `sheaf` | Much code for a few calls. |
| One for each zone with `OnDelete`, and a job whose containers alternate `sheaf` and `kubectl` | Built. Three steps at any size, and no shell. |

Evictions know nothing of reservations, so the job closes the disruption budget while it runs. A budget for each zone would let three replicas go together. An eviction that was granted just before the job began is seen only once its process has stopped.

## Reservations

They are in the catalog, so an election keeps them. The first idea ended one when its node restarted, but a crash between the yes and the stop looks the same. So only its holder or its time ends it.
A released node's last report may be a dead process's, so it counts as stopped until it reports again. A plain question still reserves nothing, for the sake of monitors.

## Founding once

| Option | Verdict |
|---|---|
| A hook after installation | It runs again at a reinstall, and with tools that only render the chart. |
| A record on a volume | It is lost with the other volumes. |
| A ConfigMap made after `init` | A pod that dies between the two leaves no record. |
| A ConfigMap made before `init`, by a step that fails if it exists | Built. A pod that dies between the two needs an operator, so the job first waits for every node. |

## A root alone in `tls_ca`

Trusting any chain under it would [let in its other intermediates](bugs/security-root-trusted-beside-intermediate.md). So the chain that comes with a process's own certificate counts as listed, if its signatures lead to that root and the file names no intermediate.
The cost: processes under two different intermediates do not trust each other until both are listed.

## What the pods showed

Three kubelets can share a machine and a bridge, each with its own containerd. That made zones, anti-affinity and `kubectl drain` testable.
The first run left five pods pending: volumes that bind at once ignore their pod's zone. The storage class must wait for the pod.
The first rollout hung after one zone: `kubectl delete` was still waiting three minutes after its pods had successors of the same names. The job now waits on the counts of the StatefulSet instead.
540 nodes were reserved and restarted by zone only against the leader's logic, with fake nodes.

On eight shared cores, with names cached for 3 s, the whole test took 235 s and none of 49,869 lookups failed. Upgrading every role took 62 s, and 184 s with names cached for 30 s. Each is one run.
Through `make test-kubernetes`, on 32 cores under a load of over 100, its steps took 222 s and none of 47,228 lookups failed. A second run took 254 s, and none of 56,750 failed.
