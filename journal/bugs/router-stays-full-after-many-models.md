# After a burst of lookups of many models, a router refused all others for good

**Found by** a model that [ran servers in a memory cgroup](../in-a-memory-cgroup.md). A router of 256 MiB with 33 models answered 86 lookups and refused 22,110. Idle afterwards, it held 246 MB, and refused a lone one.

**Cause.** It has five threads for each model, and each thread kept freed memory that no other could give back. Only 62 MB were in use.
Most lay at the ends of glibc's heaps, which `malloc_trim` leaves alone, and which keep twice the largest block that was ever freed. The rest was in the threads' pools of buffers, each bounded by a 128th of the limit.

**Fix.** Under a container's limit, a server sets glibc's thresholds in proportion to it. The threads' pools share an eighth of it. The same router now answers nearly all, and falls back to 106 MB.

Trimming only once memory is short was weighed, but a heap is trimmed only by its own thread's next free, and a router that refuses everything frees nothing. Fewer heaps would make the threads wait for each other.

**Cost.** In a container, a block above a 2,048th of the limit is mapped anew each time, unless a pool has it. With over 16 threads, each pool is smaller. Neither was timed.

**Wrong guess.** That the pools were all of it. Bounding them alone changed nothing, since what they let go stayed with glibc.

**Tests.** `AllocatorSlackDeathTest.IdleThreadsKeepLittleOfWhatTheyFreed`, and `BytesTest.ThePoolsOfManyThreadsTogetherKeepAnEighthOfTheMemory`.
