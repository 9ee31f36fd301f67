# A router of 128 MiB was still killed by tiny models

**Found by** a model tester, who attacked [the fix](new-model-gets-idle-routers-killed.md). The router died at the 15th model, where it had died at the 8th.

**Cause.** We counted only connections. The process takes 31 MiB, and each engine 1.1 more, which the last quarter of 256 MiB had covered.

**Fix.** Both are counted, and the ledger is asked too. A plain connection counts for less than one with TLS.

**Cost.** A new model waits while a router's memory is full.

**Test.** `SmallRouterTest`.
