# ThreadSanitizer failed one CI run in four on a thread of gRPC's

**Found by** CI: "thread leak" of a finished `grpc_global_tim`, at the exit of `etcd_test`. The test itself had passed.

**Cause.** gRPC joins a timer thread some time after it has finished, from another of its threads. A process that exits between the two is reported. No thread of ours is involved.

**Shown** every time by a program of six lines that calls `grpc_init`, then `grpc_shutdown` from a second thread, and exits while a wrapper holds `pthread_join` back.

**Fix.** `scripts/tsan-suppressions.txt` names the threads that gRPC makes, which were [already unchecked for races](../sanitizers.md). That program then passes, and a leak of ours is still reported.
Waiting for gRPC's shutdown at exit would add a way to hang for a thread that the kernel ends anyway.
