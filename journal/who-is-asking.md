# Who is asking, and who changed what

**Problem.** Of five incidents tried without being told the cause, one could be diagnosed. Nothing knew one caller from another,
nothing said who had published, and a dropped table paged nobody.

**Calls are counted in the connection.** The counters lie beside one that every call already changes, and are summed by name
only when someone asks. Only a caller with a limit touches shared memory. CPU time for each call, over 2,500 connections on one thread
of a busy AMD EPYC, in three runs:

| | ns |
|---|---|
| No counting | 5.9 to 6.4 |
| In the connection | 6.3 to 7.2 |
| The same, for a caller with a limit | 12.9 to 14.6 |
| In a locked map of names, with no contention | 36 to 43 |

```sh
g++ -std=c++20 -O2 -Isrc -Iinclude experiments/callers/meter_cost.cc src/net/callers.cc \
  build/release/src/{model/libsheaf_model,base/libsheaf_base}.a && ./a.out
```

This is the counting alone, with warmer caches than a server has. Whole lookups were not timed for it. The other options
on this page were weighed, and not built.

**Clients report their lookups.** The first plan was to count at the servers only. But a client finds an unknown table in its own
view, so when a table is dropped no server sees a failure, or even a call. Nor does a server see a timeout or a cache hit. So a client sends
its outcomes beside the poll that it already makes every 2 s. An alert on falling traffic would need no report, but would also
page when a ranker is turned off. A client that reaches no server reports nothing, so the loss of all routers has an alert of its own.

**A limit is for each server.** One for the whole cluster is easier to state, but needs servers to share counts, and would stop working
with the control plane. It counts IDs, since the calls of a lookup vary with the plan. The refusal is `overloaded`, which callers
already handle. But the engine takes that code for a busy server, and would hedge and then hold lookups back with an error that blames the
servers. So it recognises this refusal, and passes it on at once.

**The missing share is sampled at the shard nodes,** in one call of 251, because counting by table needs a name for each section.
Caches answer hot IDs, missing ones too, so the share is that of the rest.

**History is in the catalog,** so an event is saved with its change or not at all, and nodes restore it with the rest. Keys of its own
in etcd could hold more, but etcd is not backed up. At first 200 events of any kind were kept, and the scenario that wants the catalog
level after 100 deltas failed. Two lists of 100 are simpler, and hourly deltas still cannot flush a drain.

**Routers are forgotten after a minute** if another is up. A listed router can be found again while the controllers are down, which matters
when it is the last, so those stay for ten.
