# Handshakes that had given way kept their descriptors

**Found by** a model tester who attacked [the new account of handshakes](quota-and-lobby-use-up-descriptors.md), which caused it. A herd with no certificate took all 1,024 files of a busy node. It was never released.

**Cause.** The quota shuts a socket down, and its owner then closes it. But one that waits in the pacer was not watched, and the pacer takes the newest first.

**Fix.** It stays watched, for a hang-up only.

**Test.** `StockTlsTest.AHandshakeThatIsDisplacedWhileItWaitsItsTurnEndsAtOnce`.
