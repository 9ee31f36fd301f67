# With etcd lost during an upgrade, the catalog came back without its newer fields

**Found by** a model tester of the operator's tools.

**How it showed.** The controllers and two nodes of three were upgraded from `6ff5b9c`, and etcd was erased. A dropped model's key then reported success, and a delta on restored rows needed no base.

**Cause.** An older node encodes the catalog again without the fields that it does not know. The leader kept the first copy of a stamp that it was sent.

**Fix.** While the catalog's level allows older nodes, the leader also asks an upgraded witness that has the same stamp for its record, and takes that. A witness's record comes straight from a leader, whereas an
upgraded node's own catalog may have come through an older peer.

If only older nodes stored the last save, those fields are gone with etcd. The leader then rebuilds the guards from the older fields, and errs towards refusing (`control/lost_fields.h`):

| Lost | Evidence | Result |
|---|---|---|
| Where the last restore went on | The lineage has a branch that skipped serials. | Each table's next delta needs `--base`. |
| Which keys are a dropped model's, and its successor's first number | The history has the drop, and the versions since. | Keys from before the first of those are refused. |
| The last change of metadata | None | A promotion of a version that was held before the current one needs `--base`. |

**Cost.** Only when a catalog comes back from older nodes, which includes a first upgrade with etcd lost. Then a delta or a promotion may need `--base` that did not. Over 100 publishes after a drop, the
history no longer shows the successor's first ones, and their keys are refused too.

**What is left.** Nothing older records a cancel or a command's attempt, so a late repeat of a request from before the loss can apply. Refusing all requests would be the only guard. A drop that 100 other commands have pushed out of
the history is not seen. Upgrading the nodes before the controllers avoids all this, and the changelog gives that order.

**Tests.** `Recovery.ACatalogThatPassedThroughAnOlderReleaseIsTakenFromAnUpgradedWitness` and `Recovery.WithTheNewerFieldsLost*`, of which the one of a cancel is expected to fail. They strip the fields as an older node does; none runs one.

**Since.** What was left for upgrades needed a server of `6ff5b9c`, and those are [now refused](../level-four.md).
