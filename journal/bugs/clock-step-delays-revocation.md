# A clock that was set back put off a revocation

**Found by** a model tester. A revoked client read a later version 40 s after the server had the list.

**Cause.** A connection's next review was a time of the wall clock.

**Fix.** The regular review goes by the steady clock. Only certificates' own dates go by the other, and they can only bring it forward.

**Test.** `SecurityTest.AClockThatIsSetBackPutsOffNoReview`.
