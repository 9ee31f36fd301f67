# Pooling followed the host's floating-point mode

**Found by** a model tester of the clients. After `torch.set_flush_denormal(True)`, a new client pooled subnormal rows to zeros.

**Cause.** A thread inherits its maker's floating-point mode, and the pooler never set one. A rounding mode leaked in the same way.

**Fix.** A `Pooler` sets the default mode while it lives, and then restores the thread's. Setting it once on the library's threads would have missed
`InMemoryClient`, which pools on the caller's thread, and callbacks that change the mode.

**Test.** `PoolerTest.TheThreadsFloatingPointModeChangesNoBitAndIsLeftAsItWas`.

**Cost.** Three calls of `<cfenv>` for each pooled answer, not measured.
