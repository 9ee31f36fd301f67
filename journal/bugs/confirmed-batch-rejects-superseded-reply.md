# A slow lookup at a cut-over rejected every replica's reply

**Found by** `ConcurrentCallbacksNeverGoBackWhileVersionsComeAndGo`, which failed once on a crowded machine: "the reply does not match the call". No release had it.

**Cause.** A batch that has its word stops asking whether its version is current, so that a large lookup can end. That fix changed the flags against which replies were checked, also for calls that had left already.
If a publish then reached their replicas, each said "superseded", which now looked malformed. The lookup failed with `unavailable` after 1.5 s. It took a lookup of over 5 ms.

**Fix.** A reply is checked against the header that was sent.

**Test.** `ALookupThatOneShardHasConfirmedHeedsAnotherThatSaysItIsSuperseded`.
