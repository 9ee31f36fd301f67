# Twin publishes both fail on overloaded nodes (open)

**Found by** the older check of this name, when it ran beside CI at a load above 100.

**How it showed.** Two programs publish 6 million rows with one key. The second finishes its upload 0.2 s after the first has begun to commit. Both then got "shard 0 has 0 durable replicas", and nothing was published.
With 16 copies of the check at once, 4 of 8 failed on `50b1e735`, and 4 of 8 on `881f1c2f`. It passed 4 runs of 4 with less load. `cb1553f8` was not tried.

**Cause.** Untraced. In one pair that succeeded, a replica asked its peers for the copy for 18 s, so it had lost the rows or had been left behind. The twin may have nothing to do with it: a lone publish was not tried at that load.

**Wrong guess.** That the 0.2 s hide a race with nodes that have yet to hear of the commit. With no pause at all, and less load, ten runs of ten passed.

**Test.** `test_one_of_two_publishes_with_one_key_succeeds` is an expected failure, not strict. It passes on a quiet machine.
