# With no leader, a new reader does not find a last replica that is no seed

**Still open. Found by** a model that listed the known limits.

**Cause.** Every address that the reader knows is dead, so nothing can tell it of another.

| Option | Verdict |
|---|---|
| A seed's name stands for every node | Works already, and is the way round. |
| A standby controller passes a request for the view on to a node that has called it | Built, in `experiments/last-outages`. With etcd down and every seed dead, a new reader was then served. But a standby has no catalog by which to judge its callers: when a node of an earlier cluster of the same name called, a new reader took that cluster's view. That would trade an outage for wrong rows, and does nothing once the controllers are down too. |
| Clients keep their last view on disk | Not built. A new machine has none. |

**Test.** `tests/bugs/test_survivor_not_found.py` is expected to fail.
