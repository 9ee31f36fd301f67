# With no leader, a new reader does not find a last replica that is no seed

**Still open. Found by** a model that listed the known limits.

**Cause.** Every address that the reader knows is dead, so nothing can tell it of another.

| Option | Verdict |
|---|---|
| A seed's name stands for every node | Works already, and is the way round. |
| A standby controller names the nodes that call it | Not built. It helps only while controllers run and etcd does not. |
| Clients keep their last view on disk | Not built. A new machine has none. |

**Test.** `tests/bugs/test_survivor_not_found.py` is expected to fail.
