# The first of two deltas under one seal was applied again

**Found by** a model tester of recent fixes. It went through a draft, and undid the second.

**Cause.** [The rule's new evidence](../exact-seals.md#evidence-in-place-of-names) brought it. Both had one time, so the table seemed not to have changed.

**Fix.** Every change moves the table's time on.

**Cost.** A draft's delta that has been applied twice, and is sealed again, needs `--skip '*:time'`. So does the third of a queue that shared its first seal.

**Test.** `the_first_of_two_deltas_that_shared_a_seal` in `test_saves.py`.
