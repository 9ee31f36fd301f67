# Two loops of `safe-to-stop` can stop too many replicas

**Found by** a model that listed the documents' admitted limits. Two callers each ask about another replica of one shard before either has stopped its own, and both hear yes.
One replica is left, and none with a third caller. No row is lost, since a restart keeps the disk.

**Considered, and not built.** The leader could count a node as stopping from its yes until it restarts. But the command is a question that any certificate may ask, and it is
documented to reserve nothing. A monitor that asks about each node in turn would get false refusals, and would hold up every real restart. A reservation needs a command of its own,
with the `admin` right and a record in the catalog, which is a new feature.

**Fix.** That feature: [`safe-to-stop --reserve`](../kubernetes.md#reservations).

**Test.** `tests/scenarios/test_two_restart_loops.py`, and `Reserving`.
