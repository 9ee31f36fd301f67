# Rebalancing in passes

Code: `src/shard/rebalance_splitter.cc`, `rebalance_upload.cc`. Tests: `tests/sim/rebalance_test.cc`.

Every sender kept a connection to every node, 97,200 at 180 x 3, and waited for every holder after each step.

| Option | Why not, by reasoning; only the last was built |
|---|---|
| Buffer 64 MiB, and connect for each flush | Tens of thousands of handshakes for a real shard, and memory on full nodes |
| Few senders at a time | Slower in proportion |
| Relays | Twice the traffic, and new ways to fail |
| **A pass for each 8 shards** | Each pass lists the table's IDs again, though it sorts and reads only its own. That cost is not measured. |

In the simulation a sender to 180 x 3 has at most 24 connections for rows, so 4,320 in all. As many are opened over time as before, and pings have their own.

A holder is left behind once it has kept two others of its shard waiting for 2 s longer than the pass took without it. It then gets the rows from a peer. The second last holder is always awaited.
