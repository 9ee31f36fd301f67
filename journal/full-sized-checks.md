# Health is checked with full-sized packets

2027-01-09

## The problem

With a wrong MTU on an overlay network, small packets pass and full-sized ones vanish. Heartbeats, TLS handshakes and the leader's call to a node's address are all small.
So a node that could answer no real lookup stayed healthy. With such a rule on one node and one router, `status` had no warning after 120 s, and counted three replicas.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Pad the heartbeats | They go over a connection that the node opened, not to the port that readers use. And the node would lose its leader, and its vote as a witness, although small messages still work. |
| Let readers report failing nodes | It would see a hole on any path. But one reader with a bad link, or an overload, could then unseat sound nodes. |
| Pad every hello | Each connection would pay, also in a storm. |
| Pad the calls that already check addresses | No new state: a node that fails three already counts as no replica, blocks `safe-to-stop`, and in the end loses its seat. |

The leader's calls to nodes and routers, and the peers' calls that make a new process ready, carry 10 KiB each way. That is more than a jumbo frame, and less than TCP's first window.
An older server skips the field, so only the way to it is checked. A node's call to itself, which looks for a clone, stays small.

A call every 30 s and three misses would take up to 40 s. The interval is there to limit the leader's handshakes, so it is now 100 ms for each node, from 10 to 30 s.
By arithmetic the leader makes at most 30 such calls a second below 900 nodes, which is 0.3 MB/s each way. That was not measured at scale.

## What it does not see

- A hole only between direct clients and a node ([routers are now asked](bugs/hole-between-readers-and-node.md)), or one above 10 KiB.
- A running process stays ready, as it does through other faults of the network. `status` names it.
- A peer with a hole cannot call a sound newcomer either. If it is among the three that are asked, the newcomer draws again, so among four or fewer servers a rollout stops there.
