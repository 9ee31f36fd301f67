# A ranker with several clients was left with no descriptors

**Found by** a model tester. With 1,024 descriptors and a client for each of 24 models, a router's absence of 4 s took them all, for good. So did three direct clients of eight threads, with no fault.

**Cause.** [The earlier fix](router-restart-takes-all-descriptors.md) gave each client its own quarter, and its own three quarters. The process's total was consulted only by a client that was too large by itself.

**Fix.** Both shares are the process's. Once its clients together want more than three quarters, less what their threads and views hold, all of them dial only for calls. Beside routers, a client
takes or keeps nodes only while the others leave room in the quarter. The two runs now leave 591 and 258 free.

**Cost.** A client's thread that is connected to nodes wakes once a second, since others may need its places while it is idle. In a process with many clients and a low limit, the later ones stay with routers.

**Tests.** In `BatchRunnerTest`: `AnIdleClientIsRationedWhile…` and `BesideRoutersItHoldsNodesOnlyWhile…`.
