# A good guest

The client library runs inside a ranker, and small host programs showed how it could end one. A lookup hung after
`fork()`, a connect crashed beside BoringSSL, and Ctrl-C waited for the deadline. Reading the code showed more: any
small allocation that failed on one of its threads was an uncaught exception. The options below were weighed by
reasoning, and only the chosen ones were built. `tests/interfaces/test_hosts.py` holds the hosts.

## A full heap

| Option | Why not |
|---|---|
| Make every path safe against exceptions | The queue, the timers and the links would each need an undo, and destructors allocate too. One missed place aborts. |
| Catch at the top of each loop, and rebuild the engine | Unwinding runs those destructors, and callers' memory is borrowed until every thread has stopped. |
| A `new_handler` that frees ballast | It belongs to the host, is not told the size, and other threads can take what it frees. |

The linker's `--wrap` sends only the library's own `new` and `delete` through `client/reserve_hooks.cc`. When the heap
refuses, allocations of up to 256 KiB come from 32 MiB of untouched address space. Once an eighth is in use and the heap
is still full, new lookups are refused, so that those in flight can finish. The usual path gains one call for each
allocation and a range check for each release.

The host cannot free that memory. So the reserve is off while the host's code runs, and in whatever is returned to it.
It does not cover allocations inside libstdc++, OpenSSL or the C library, and a loop that exhausts it still aborts.

A host that refused every allocation from the Nth on was run for 181 values of N, over the 39,600 allocations of a first
connect and lookup. In 161 the host got an error or its rows, and then recovered. In the others, OpenSSL 3.0
crashed as it set itself up (3), or gave errors on the next connect too (17). So the first connect now needs 4 MiB to be free. That stops a host that
is already short, but not one whose memory vanishes during those milliseconds.

## `fork()`

Refusing the parent's objects is easy. The hard part is a new client in the child, which may inherit a lock of OpenSSL's
from a thread that no longer exists. Refusing every child of a busy parent would fail most pre-forking servers, and
locking each known mutex in `pthread_atfork` cannot reach OpenSSL's. So `fork()` waits at a gate until the library's
threads are asleep or in the host's callbacks. A loop pays two uncontended atomic operations a turn, and two for each
callback. Callers are held back before loops, because a caller that is closing a client waits for its loops.

## Exit

OpenSSL frees its tables in an `atexit` handler, while the client's threads still run. `OPENSSL_INIT_NO_ATEXIT` works only
for whoever initialises OpenSSL first. Parking the threads would hang a destructor that joins a thread blocked in a
lookup. So the library waits for the loops' current turns, and from then on TLS calls fail and free nothing.

## One wheel for every Python

nanobind 2 targets the stable ABI only from Python 3.12, and Debian 12 has 3.11. Wheels therefore stay one for each version.
