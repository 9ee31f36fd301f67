# One stranger's certificate failed a connect

**Found by** a model tester. With a server of another authority at a seed's or the router's address, up to 20 of 20 connects got `permission_denied`.

**Cause.** Two places took the last error for everybody's.

**Fix.** A connect gives up early only if every configured address has failed and most denied it, or 16 did. Routers' denials count only on the path `routers`.
So a client whose own certificate is bad waits out its timeout if half of its addresses are down, and is then told of the denial.

**Test.** `ADenialSpeaksOnlyForItsOwnAddress`.
