# No future completed after the Java heap had once been full

**Found by** a model tester, in six of six runs. Blocking lookups still worked, so a health check would pass.

**Cause.** The thread that completes futures died of `OutOfMemoryError` as it boxed a ticket, and nothing replaced it. By the code, an error just after a lookup's start also removed its ticket, and one in `Result`'s constructor leaked the call.

**Fix.** Each step of a delivery can be repeated, and the thread repeats the one that failed. Reading a call and freeing it are now separate for that. A ticket stays once its call has started.

**Test.** `FullHeapTest.java` fills the heap from a stage, with answers waiting behind it.
