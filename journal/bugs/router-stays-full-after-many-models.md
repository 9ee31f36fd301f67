# After a burst of lookups of many models, a router refused all others for good

**Found by** a model that [ran servers in a memory cgroup](../in-a-memory-cgroup.md). A router of 256 MiB with 33 models answered 86 lookups and refused 22,110. Idle afterwards, it held 246 MB, and refused a lone one.

**Cause.** It has five threads for each model, and each thread kept freed memory that no other could give back. Only 62 MB were in use.
Most lay at the ends of glibc's heaps, which `malloc_trim` leaves alone, and which keep twice the largest block that was ever freed. The rest was in the threads' pools of buffers, each bounded by a 128th of the limit.

**Fix.** Under a container's limit, a server sets glibc's thresholds in proportion to it. The threads' pools share an eighth of it. The same router now answers nearly all, and falls back to 106 MB.

Trimming only once memory is short was weighed, but a heap is trimmed only by its own thread's next free, and a router that refuses everything frees nothing. Fewer heaps would make the threads wait for each other.

**Cost.** In a container, a block above a 2,048th of the limit is mapped anew each time, unless a pool has it. With over 16 threads, each pool is smaller.
Four clients asked one router for answers of 4 MB, on four cores. Both builds were `-O3`, and ran alternately, three times for 8 s each.

| Container | Build | Answers | Page faults, and system time, for each |
|---|---|---|---|
| 256 MiB | `50b1e735` | 1,152 to 1,263 | 68 to 75, 3.3 to 3.7 ms |
| | `763d0d77` | 1,032 to 1,060 | 843 to 860, 6.4 to 6.6 ms |
| 4 GiB | `50b1e735` | 1,294 to 1,374 | 5 to 6, 2.9 to 3.2 ms |
| | `763d0d77` | 1,225 to 1,367 | 5, 2.9 to 3.3 ms |

So a router that small gives 10 to 18% fewer such answers, and refuses none. The faults fit these bounds, which stay.

**Wrong guess.** That the pools were all of it. Bounding them alone changed nothing, since what they let go stayed with glibc.

**Tests.** `AllocatorSlackDeathTest.IdleThreadsKeepLittleOfWhatTheyFreed`, and `BytesTest.ThePoolsOfManyThreadsTogetherKeepAnEighthOfTheMemory`.
