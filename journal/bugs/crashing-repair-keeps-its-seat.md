# A replica that kept crashing in its repair kept its seat

**Found by** a model tester, by reading. A test of the leader then showed it.

**Cause.** After three restarts a repair counts as stalled. But the leader forgot the count whenever the node was silent for a second, as most are after a crash. Each new process seemed to advance, so publishes waited for it and no spare took its seat.

**Fix.** The count outlasts the silence. It ends once a process has lasted twice as long as any before, so that three restarts by hand do not condemn a long repair.

**Cost.** Until then, publishes do not wait for that repair.

**Tests.** `Durability.SoHasOneThatIsSlowToRestartAndItLosesItsSeat`, and `ARepairThatOutlastsItsCrashesIsAwaitedAgain` for the second rule.
