# `cluster up` succeeded with a shard lost

Found by a model tester of unproven promises. The wait for nodes to catch up ended in success whatever it had seen. It now fails if a shard has no
serving replica after those 20 s, and leaves the processes running. A cluster that takes longer to load its first replicas fails in the same way.

Test: `test_up_fails_if_a_shard_cannot_be_served`.
