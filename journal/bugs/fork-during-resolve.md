# With host names, a forked child could never connect

**Found by** a model tester of the clients, once in some hundreds of forks while another thread dialled a name.

**Cause.** `getaddrinfo` takes a lock of glibc's for a moment, and so does the end of a thread that has called it. `fork()` did not wait for our resolver, since a lookup can hang for seconds.

**Fix.** `fork()` stops new lookups, and waits up to 250 ms for running ones. One that lasts longer is taken to be waiting for the network. Each lookup has a thread of its own,
so that its end is covered too. An ordinary hold would have let a dead name server disable every child.

**Left.** A resolver's thread that is stalled for 250 ms while it has the lock. `Resolver.KnownGap…` pins it, with a flag in place of that lock. **Cost.** A thread for each lookup. **Test.** `Resolver.AForkWaitsForALookupAndTheEndOfItsThread`.
