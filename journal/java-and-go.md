# Java, Go and later Pythons

**The problem.** Rankers in Java and Go had only gRPC, which crosses a router and does not get past a slow one. The wheel
fitted Python 3.11 alone.

## How a lookup waits

The C API's callback runs on the thread that serves every other lookup. If it entered the JVM or Go, it would wait for a
collection or for a free processor, and a future's stages would run on it. That was ruled out without building it. So the
callback only records the outcome and wakes the host.

`python -m tests.timing.compare_interfaces --ids 40 4000` ran once on a quiet 32-core EPYC: one lookup at a time, TLS, 8 shards,
64-byte rows, and the median of 21 alternating rounds. Single rounds of 4,000 IDs vary by about 0.2 each way. Figures are over
C++'s, which took 176 and 740 µs, and 130 and 568 µs of CPU.

| Interface | 40 IDs | CPU | 4,000 IDs | CPU | 4,000 IDs, an earlier run |
|---|---|---|---|---|---|
| C | 0.99 | 0.98 | 0.99 | 0.98 | 1.02 |
| Java | 1.12 | 1.26 | 1.15 | 1.23 | 1.08 |
| Java, futures | 1.17 | 1.48 | 1.18 | 1.43 | 1.12 |
| Go, parked: a goroutine reads a pipe and wakes the caller | 1.49 | 2.07 | 1.18 | 1.35 | 1.13 |
| The same, without the context's timer | 1.33 | 1.81 | 1.11 | 1.29 | |
| Go, with one of the callers reading the pipe | 1.30 | 1.68 | 1.06 | 1.23 | |
| Go, waiting in C | 1.11 | 1.25 | 1.07 | 1.18 | |
| Python | 1.11 | 1.16 | 1.04 | 1.06 | 1.04 |
| Python, asyncio | 1.50 | 1.70 | 1.06 | 1.15 | 1.10 |
| Python, `tensor()` for each table | 1.54 | 1.61 | 1.27 | 1.35 | 1.24 |
| Python, `tensors()` | 1.53 | 1.61 | 1.21 | 1.26 | |
| The PyTorch operator, which also widens the rows | 1.57 | 1.77 | 1.40 | 1.55 | |
| gRPC from Python | 3.03 | 2.94 | 2.75 | 1.58 | 2.81 |

**A wrong guess.** Parking was built first, and was expected to cost 10 µs. It cost 80: `strace -c` showed about ten more
system calls for each lookup than in C++, most of them Go's scheduler waking its threads.

**Chosen for Go: both.** Waiting in C holds a thread, and Go ends a process at 10,000, which an outage would reach. It also
holds a processor until the runtime's monitor notices. So a lookup waits in C only while those in flight number at most a quarter of
the processors, and parks otherwise. The table's row is from `experiments/go-waits`, which lacks that count and the watch for
`Close`. Many lookups at once were not timed. The caller that reads the pipe lost, since it is no quicker than waiting in C, and
under load every lookup would wait for the next reader to be scheduled.

Descriptions cannot be cancelled, so a context only abandons them. A thousand of those left 928 threads, until they were bounded.

**PyTorch's gap stays.** Of 3.5 µs for each table, 2.0 are `Tensor.numpy()` and `from_numpy()`. `tensors()` removes Sheaf's part.
The operator makes two tensors for each feature, since its results may share no memory. A profile of its calling thread, at -O1, is flat:
26% in libc, mostly `malloc`, 20% in PyTorch, 18% in Python, 8% widening, and 7% saving the floating-point environment. Only fewer
tensors would close the gap, and that changes its schema.

## Safety

- The wrappers copy the request, and take each capacity from the buffer itself. A snapshot's handle lives for one call, so there is nothing more to close.
- A lock keeps the handle open during each call. A cancelled call returns only once the library has let go of the buffers: without that wait, Java's test sees a buffer written later, and Go's panics.
- Java uses JNI, because Debian 12 has Java 17, where the foreign function API is not final. Go needs `runtime.Pinner`, so Debian 12's 1.19 will not do.

## One wheel

nanobind has the stable ABI only from Python 3.12, and Debian 12 has 3.11. Two wheels would break `pip install dist/*.whl`. So one
wheel holds the module twice, at the cost of its size. It is built with 3.15's headers, and was also tried on 3.12 and 3.14.

## gRPC and a slow router

The manual advised gRPC's own policies. These are the calls that failed out of 40, with grpcio 1.78, two routers and a deadline of 250 ms:

| Caller | One router paused | Then killed |
|---|---|---|
| Round-robin | 20 | 1 |
| With `retryPolicy` | 20 | 0 |
| With `hedgingPolicy` | 20 | 0 |
| Its own hedge after 10 ms, on a channel for each router | 0 | 0 |

The manual now gives the last.
