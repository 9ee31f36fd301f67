# `drain` failed with `unavailable`, and took effect

**Found by** a model tester of the operator's tools, who stopped the controllers while the command waited for the spare.

**Cause.** `drain` and `recover` passed on the error of a status call that followed their confirmed change.

**Fix.** That error is now `unknown_outcome`, and says that the change was recorded.

**Test.** `ControlClient.ALostLeaderDoesNotPassForTheFailureOfAConfirmedChange`.
