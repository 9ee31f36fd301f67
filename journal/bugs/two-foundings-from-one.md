# The simulation can found two clusters that both start at 1

**Found by** running more seeds than CI does. At `b02800c0`, `sheaf-sim --replay 1241` fails with "number 1 was taken twice".

**Cause.** The nemesis forks etcd before the cluster is founded. Each etcd elects a leader, and each leader hears from its own blank nodes, enough to fill the seats. Both accept an `init` that asks to start at 1.
That makes two clusters with different IDs, which refuse each other's nodes, as they should. The checker keeps one list of numbers for all clusters.

**Open,** in the simulation. Only `sheaf cluster up` starts at 1, and `sheaf init` takes its first number from the clock. The checkers were left as strict as they are.
