# A refused lookup's callback freed the client under its caller

**Found by** a model tester of the clients. The callback was the client's last owner, and its lookup was refused at once. The caller then locked a freed mutex, and hung.

**Cause.** [The earlier fix](last-owner-in-callback.md) knew only callbacks on the library's threads. `LookupAsync` also uses the engine after it has handed a lookup over,
so a quick callback on another thread could free it too.

**Fix.** The client counts the calls of `LookupAsync` that are under way, its snapshots' too, and the engine ends only once none is. If the destructor runs inside one, another thread does the waiting.
Shared ownership of the engine was rejected: an ordinary destructor would no longer wait for the callbacks.

**Cost.** Two atomic operations for each lookup. **Test.** `ReadPathTest.TheCallbackOfARefusalMayBeTheClientsLastOwner`, which hangs without the fix.
