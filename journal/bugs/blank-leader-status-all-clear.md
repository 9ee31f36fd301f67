# With etcd lost and no node heard, `status` said that there was no version

**Found by** a model tester of the operator's tools. The control plane was made anew at addresses that the nodes did not know. They served version 1, with a shard down, and `status` showed no version and no unavailable shard.

**Cause.** The command took any leader's answer, and asked the nodes only when there was no leader.

**Fix.** If the leader has no catalog and lacks nodes, it asks the seeds too, and shows their answer if they have a cluster.

The outside checker found a second case: with every node down too, no seed answered, and `status` showed version 0 and awaited nobody. If the leader has heard
no node, the command now lists the configuration's seeds as `awaited`, and warns that versions may exist. The checker judges such a status again.

It then found a third, once in a few runs on a busy machine. A controller won the election in a wiped etcd, and was paused before its first save. It woke with its
wait for the nodes over, and answered a queued `status`. It had dealt no seats, so it counted no shard as short, and passed for a leader that lacked no node.
A leader with no catalog is now believed only if it lists some node.

The gauges, the status page and `recover` had [the same fault](blank-leader-silences-alerts.md).

**Tests.** `test_status_asks_the_seeds_when_the_leader_has_heard_of_no_cluster`, `test_status_awaits_the_seeds_when_no_node_answers_it_or_the_blank_leader`,
`CheckKnowsVersions.ALeaderWithNoCatalogAndNoNodeDoesNot`.
