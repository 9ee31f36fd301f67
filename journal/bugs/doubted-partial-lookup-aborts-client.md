# A partial lookup with a doubted reply aborted the client

**Found by** the outside checker, and by a model tester who attacked [the fix that caused it](handshake-outlasts-doubt.md).

**Cause.** That fix made a reply count as no word, and the answer for "no word" checks that there was no reply. Its tests had one ID, so no call was ever lacking.

**Fix.** Such a lookup fails. **Test.** `DialledOpinionTest.AndAPartialOneThatHasOnlySomeOfItsRows`.
