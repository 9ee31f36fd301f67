# Deltas kept a large lookup from ever ending

**Found by** a model tester. A lookup that needs 2.4 s failed after 24 s, beside a delta a second.

**Cause.** A large batch sends its calls a few at a time, and each asked whether its version was still current. Any that was not started the whole lookup again.

**Fix.** Once one reply has confirmed the version, the remaining calls do not ask. A client that has meanwhile handed over a newer version still repeats the lookup, as it must; a snapshot avoids that.

**Test.** `ANewVersionDoesNotRestartALargeLookupWhoseOwnHasBeenConfirmed`.
