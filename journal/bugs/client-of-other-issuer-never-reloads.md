# A client that listed only the servers' authority never took its renewal

**Found by** a model tester. Its lookups failed when its first certificate ended.

**Cause.** A renewal had to be valid under the client's own `tls_ca`, and a start did not.

**Fix.** That is demanded only if it held for the files in use. Refusing at the start would have stopped clients that work. Never demanding it would let a wrong copy end a running client's reads.

**Tests.** `SecurityTest.AClientThatListsOnlyTheServersAuthorityTakesItsRenewal`, and `AClientThatListsItsOwnAuthorityTakesNoRenewalFromAnother` for what must stay.
