# A delta's overlapping parts passed its declared count

**Found by** a model that listed the known faults, and wrote a check for this one. A delta declared 1,000 IDs, its two parts held 750
between them, and it was published.

**Cause.** The writers counted, each for itself. An ID that was repeated inside a part counted twice too.

**Fix.** A node counts a delta's different IDs as it seals it, which it had to find anyway, and reports them. The leader adds up one lane.
If no live holder of some shard has a count, the commit fails.

**Test.** `InputRulesTest.ADeltaHasExactlyTheDeclaredRows`, and `test_the_parts_of_a_delta_must_hold_as_many_different_ids_as_it_declared`
on real nodes.

**Cost.** A delta with an exact count fails with `unavailable` if every holder that sealed some shard from its rows restarts before it is
proposed.
