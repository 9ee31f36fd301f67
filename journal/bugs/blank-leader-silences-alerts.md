# With every node down, losing etcd resolved the alerts

**Found by** a model tester of the operator's tools. The blank leader exported no unavailable shard and no awaited node, its page said the same, and `recover` awaited nobody.

**Cause.** [The earlier fix](blank-leader-status-all-clear.md) was only in the `status` command.

**Fix.** A leader with no catalog and no node counts every seat as awaited, which fires `SheafAwaitingNodes`. The page and `recover` warn that versions may exist.

**Tests.** `test_status_awaits_the_seeds_when_no_node_answers_it_or_the_blank_leader`, `StatusPage.ALeaderThatKnowsNothingGivesNoAllClear`.

**Cost.** The alert also fires for a new cluster whose controllers run for 2 minutes before any node, as the two look the same.
