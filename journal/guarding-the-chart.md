# Guards that hold when Helm renders nothing

## The problem

A model tester ran the chart on real pods, and found thirteen bugs. Most had one cause: the chart's guards were templates, and so ran only in `helm install` and `helm upgrade`.
A rollback applies stored manifests. An eviction, a container's restart and a job that outlives its release involve no Helm at all.
The images have no shell, so each step of a job is one command of `kubectl` or `sheaf`.

## What was chosen

| Danger | Guard | Not chosen |
|---|---|---|
| A budget forgets a zone that has no pod | An absolute `minAvailable` | A budget for each zone would allow three evictions at once. |
| A rollback removes a shard | A `pre-rollback` job that compares the number of nodes | `kubectl wait` can test only equality, so a rollback that adds nodes is refused too. |
| Restored volumes call the live cluster | Without `init`, a scheduling gate until `restore` is set, and then a stamp in an init container | `replicas: 0` would stop a running cluster whose files are rendered blind. An init container that asks the controllers would make every start need them. |
| A job outlives its revision | A hook of the same name with no pod, for which Helm first deletes the old one | A job that deletes it needs rights that the earlier revision's account lacks, and an image, so an uninstall could hang. |
| Evictions early in an upgrade | The manifest's budget is closed whenever the job will run | A second budget makes evictions fail with an error, and not wait. |
| A restarted container reads the next file | The file is an annotation of the pod | A ConfigMap for each revision is deleted by Helm while old pods need it. |
| `kubectl rollout restart` | The upgrade is refused, and names the cure | Deleting by Kubernetes' own hash: the hash changes if the upgrade also undoes an edit. |
| etcd keeps a replaced authority | A checksum of `ca.crt` in its pods | |
| A member of etcd cannot rejoin | An optional ConfigMap, which the operator makes meanwhile | `--initial-cluster-state=existing` for every founded cluster: three erased members could then never start, and today they recover unaided. |
| An upgrade stops a second member of etcd | It is refused, unless the absent one is number 2, for which Kubernetes waits | Demanding three members would forbid the upgrade that mends a bad one. |

## Cost

Every pod restarts once more at the upgrade to this chart. Revisions that Helm has already stored lack the guards.

## Left open

- An upgrade from blindly rendered files can still restart a second member of etcd. [A rollback](bugs/rollback-takes-etcds-majority.md) no longer can.

## Undone

The founding job as a hook, so that [no rollback runs it again](bugs/rollback-reruns-init-job.md). It installed well. But Helm runs hooks one after another, and in a corrected
installation the founding waits for the rollout, whose reservations wait for the founding.
