# A callback that was the client's last owner aborted the ranker

**Found by** a model tester who looked for races. A ranker's callbacks each held a `shared_ptr` to the client, and the ranker let go of its own.

**Cause.** The library destroys a callback on its own thread. So the client's destructor ran there, and tried to join that thread.

**Fix.** On one of its own threads, the destructor hands the engine and the version gate to a new thread, which ends them. If no thread can be had, they are left idle.

**Test.** `ReadPathTest.ACallbackMayBeTheClientsLastOwner`.

**Cost.** In that case alone, the other lookups are cancelled just after the destructor returns, and not before. `client.h` says so.
