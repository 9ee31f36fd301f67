# With host names, a forked child could never connect

**Found by** a model tester of the clients, once in some hundreds of forks while another thread dialled a name.

**Cause.** `getaddrinfo` takes a lock of glibc's for a moment, and so does the end of a thread that has called it. `fork()` did not wait for our resolver, since a lookup can hang for seconds.

**Fix.** `fork()` stops new lookups, and waits up to 250 ms for running ones. One that lasts longer is taken to be waiting for the network. Each lookup has a thread of its own,
so that its end is covered too. An ordinary hold would have let a dead name server disable every child.

**Left.** A resolver's thread that is stalled for 250 ms while it has the lock. `Resolver.KnownGap…` pins it, with a flag in place of that lock. **Cost.** A thread for each lookup. **Test.** `Resolver.AForkWaitsForALookupAndTheEndOfItsThread`.

**An attempt at the rest.** `experiments/fork-beside-lookup` stalls a thread at random points of its lookups, and forks 200 times.

| The lookup uses | Children that hang |
|---|---|
| `getaddrinfo`, for a name with one address | 0 |
| The same, made to list the interfaces, as it does to sort several addresses | 145 |
| `gethostbyname2_r`, which does not sort | 16 |
| c-ares | 0 |

So the lock is no rarity: glibc holds it through the calls that list the interfaces. Only leaving glibc's resolver closes the gap. But c-ares reads no `nsswitch.conf` modules, so names that resolve today would stop resolving, in every host.
Refusing every child of a fork that gave up would let a dead name server disable them all. It stays open.
