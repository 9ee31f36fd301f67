# A publisher printed to its host's standard error

**Found by** a model tester of the clients. Renewing the certificates during a draft printed three lines.

**Cause.** The keyring logs on whichever thread refreshes it, and only a reader's threads have a log hook.

**Fix.** A client's keyring logs only where there is a hook. That covers every loop of a publisher, which setting a hook on each would have
had to keep up with. Files that it cannot use still show as an error once the old certificate ends.

**Test.** `SecurityTest.AClientPrintsNothingOfARenewal`.

**Cost.** Commands no longer log a renewal either.
