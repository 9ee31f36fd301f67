# A spare that a clone had taken in passed its history on

**Found by** a model tester. A spare heard only an unstamped clone during an outage. When the other nodes returned, they took the clone's catalog from it.

**Cause.** A node believed any peer that it had asked itself.

**Fix.** The test for one disk in two places now applies to those peers too. The leader applies it to a clone with no recovery in its past as well. The spare itself still goes over, and is then named as another history.

**Test.** `NodeLeaseTest.AMemberThatHasGoneOverToACopyTakesNoOtherWithIt`, `test_a_spare_that_has_does_not_pass_it_on`. A test that demanded the spare's going over is now an expected failure.

[The decision](../histories-that-look-alike.md) has the options, and what is left.
