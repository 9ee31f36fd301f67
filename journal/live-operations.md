# When it is safe to take the next step

**Problem.** A rolling restart, a drain and a recovery all act on an answer to "is it back yet?". Several of the first
answers were wrong.

**A report can outlive its node.** The controller answered `status` and `safe-to-stop` from each node's last heartbeat,
which stays fresh for about 2 s. A script that wipes one replica and asks at once about the next would have been told yes.
Waiting out those 2 s in the command would have slowed every call. The controller now takes a roll call: it answers only
from reports that arrive after the question, which takes milliseconds when all nodes are up. This was found by reading
the code; `node_commands_test.cc` now kills a node and asks immediately.

**Listening is not serving.** A restarted router opened its port at once, and clients reconnect within milliseconds. Their
lookups then waited behind the router's TLS handshakes with every replica. On 60 x 3, a lookup of 4,000 IDs with a 50 ms
deadline, sent as soon as the only router listened, failed 6 times of 6. With the router connecting first (for at most
3 s) it failed 0 times of 6, alternating with the old build. The port opened after 1.7 to 2.9 s instead of 45 ms, on a
machine with a load average near 100. An etcd member also listens before it has rejoined, so the rolling restart makes a
linearizable read through it, in place of the fixed 2 s pause of the first version.

**A router followed itself.** Now and then the drain test ended with a router that had never heard of the spare. When
the node that a router polls for news fails, it asks others, routers included, and keeps the first that answers. `ss`
showed the stuck router connected to its own port: it had answered first, and then told itself "nothing new" for the 2 s
until the next change of source. By then the test had killed every node that it knew. The first guesses, a slow shard node
and a connection to the spare that never opened, were wrong. A router's answer is still used, but a router is no longer
followed. The scenario had failed in 2 of 228 runs, and failed in none of 157 afterwards.

**An empty catalog is not a new cluster.** Erasing all three etcd members and publishing straight away made the new leader
found a second cluster, because the request came after the nodes' heartbeats but before their catalogs. It then refused
every node. This showed up the first time the recovery was tried on real processes. Callers now wait while any node is
ahead, and a catalog that never published gives way to one that did.

**Under load.** `scripts/operations-under-load.sh` runs each operation during 1,000 checked requests/s on 8 x 3. No run
had a wrong answer. The 12 ms gate could not be judged when it was written: other work kept the machine's load average
between 50 and 500 on 32 cores, and the run with no operation missed the gate too. With a 500 ms deadline, direct
clients missed nothing in any operation. Through routers, six of the eight runs missed nothing and two missed 3%; in one
of those the worst misses came before the operation began, and the other, the rolling restart, led to the router's change above.

On a quiet machine, through routers with TLS, every operation passes the 12 ms gate. The script ran in three parts at
once, each on 8 cores, before and after a handshake's cost fell from 6 ms to 2:

| Misses | Before | After | Of |
|---|---|---|---|
| No operation; drain; replace a dead node or an etcd member; shrink | 0 | 0 | 15,000 to 20,000 each |
| Add 14 nodes and a router (twice) | 41, 34 | 1, 4 | 15,000 |
| Grow from 8 shards to 12 | 105 | 8 | 20,000 |
| Rolling restart | 293 | 19 | 53,000 |

The rolling restart's misses fall at the moments when eight shard nodes restart together on the cores that also serve.
