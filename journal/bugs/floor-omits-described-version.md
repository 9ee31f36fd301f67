# The floor left out a described version

**Found by** a model tester, in Python, Java and Go. After `describe()` had returned version 2, the floor was still 1, so passing it on kept nobody from older rows.

**Cause.** A description raised only what later lookups ask for. Java and Go kept floors that only lookups raised, and their tests demanded that.

**Fix.** Descriptions pass the gate, and Java and Go read the library's floor after each. [One gate for every call](../one-gate-for-every-call.md) has the design and its cost.

**Tests.** `test_a_call_raises_the_floor_and_is_marked_or_may_be_retried`, and `VersionGate.ADescriptionRaisesTheFloorOnceOlderHandOversHaveEnded`.
