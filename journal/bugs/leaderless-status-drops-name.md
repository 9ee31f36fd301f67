# With no leader, `status` called a named cluster unnamed

Found by a model tester of unproven leads. The account that is pieced together from shard nodes took only the founding from their view, which has no name. It
now takes the name that the connection's hello settled.

**Test.** `test_without_leader_or_replicas_the_commands_claim_nothing_false`.
