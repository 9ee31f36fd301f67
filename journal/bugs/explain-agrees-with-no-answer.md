# `explain` said that the replicas agreed when none answered

Found by a model tester of unproven leads. Agreement was "no two answers differ", which holds for no answers. It now needs one, and with none the command
fails with `unavailable`.

**Test.** `test_without_leader_or_replicas_the_commands_claim_nothing_false`.
