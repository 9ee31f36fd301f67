# With no name, a command went to a new cluster's leader though its own answered

**Found by** a model tester of [the choice between two clusters' leaders](publish-binds-to-foreign-leader.md), which caused it.

**Cause.** The client took only the chosen cluster's founding, which a leader that has none does not contradict.

**Fix.** It takes the name too.

**Test.** `ControlClientWithNoName.TakesTheNameOfTheClusterThatItChooses`.
