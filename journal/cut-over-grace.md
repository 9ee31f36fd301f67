# A grace at each cut-over, and what a catalog costs

2027-01-07. Code: `src/model/version_news.*`, `src/control/publication_status.cc`, `src/control/leader.cc`.

The times below have since changed: see [tracing-a-cut-over.md](tracing-a-cut-over.md).

## The problem

Reading the code of the new read path showed two faults. A server refused calls for the old version as soon as it heard of
a new one, so every ranker would repeat a lookup and fetch the view in the same instant, with a cold cache. And a publish
waited until nodes had *stored* the catalog, for 3 s at most, and only routers had to serve it. A client whose lookup was
all direct could still read the old version after the command had returned.

## The design

Servers tell of a version at once and require it 0.6 s later. Clients fetch the view within 0.1 s and begin to fill within
another 0.2 s, which leaves 0.3 s for the fill. A server that had fewer than 10 clients' calls in each recent half second
skips the grace, so scripts and idle clusters do not wait. Heartbeats say what a node requires, and the publish waits for
every live node and router. Routers need no new signal: the leader already hurries them once the version is saved.

A node tells of a version only when it has stored it, so one with a stuck disk would never require it. We thought of letting
a node require what it has merely known for a second. But if all disks stall together, as they can on one host, no node
could show the view, and every lookup would fail. So the leader gives the word, after 1.5 s, and only once two replicas of
every shard have stored the version.

## What a delta costs

[`delta_cpu.py`](../experiments/catalog-cost/delta_cpu.py) publishes four tiny deltas of 40 tables to an idle 60 x 3 cluster,
waits for the retirements, and sums each thread's CPU time, less its idle rate. The catalog had 33 KB. It was an `-O1`
build on an overloaded machine, so only large differences count. Milliseconds for each delta, over all 180 nodes:

| Threads | Before, four runs | After, two runs |
|---|---|---|
| The leader | 71 to 87 | 101, 111 |
| Nodes' agents | 715 to 903 | 722, 800 |
| Nodes' catalog writers | 225 to 1,018 | 236, 305 |
| Nodes' stores, for comparison | 587 to 1,290 | 667, 728 |

That is about 4 ms of agent and 1 to 2 ms of writing for each node, which is nothing on a machine of its own. The guess was
that decoding and validating dominate. They were about a seventh of the agent's samples in a profile taken afterwards, and
the rest was spread over wake-ups, sends and memory. The writers' time was mostly the kernel's, with much of it in a spin
lock: all 180 shared one file system. Gossip sends nothing while there is a leader.

The changes were measured together, and **saved no CPU that shows above the noise**; the leader's share rose a little.

- Nodes skip the proposal when its publication is already being saved.
- Holders that equal the seats are not looked up again in validation.
- Each node's held heartbeat ends at its own moment in the second. Before, a catalog left all of them beating in step.
- A retirement waits for that moment, so the syncs and deletions are spread over a second.

The [pacer](cut-over-stalls.md) is gone, since it served only hosts with dozens of nodes. Its effect on such a host's
latency was not measured again. Sending differences in place of whole catalogs was not built: by the profile it could save
only that seventh at this size, though it will matter at thousands of nodes.

## What went wrong

- Holding each heartbeat for a random 0.7 to 1 s raised an idle node's rate by a sixth, and a test of the idle rate caught it.
  A fixed moment for each node spreads them at no cost.
- A random delay on lazy catalog writes was taken out again: a retirement's catalog is written at once, since deletions wait for it.
