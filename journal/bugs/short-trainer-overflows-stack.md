# A trainer that was short of memory crashed in an upload thread

**Found by** CI on a busy machine: `test_a_trainer_that_is_short_of_memory_gets_an_exception` died of SIGSEGV, once. 2,500 more runs did not repeat it.

**Cause.** The kernel's log showed an upload thread at its stack's guard page, inside `malloc`. Our first guess was a resend that fails at once and recurses. But the Python
environment has OpenSSL 3.6, and a ten-line program shows that it recurses for ever if a thread's first use finds no memory: reporting the failure needs the same allocation.
Debian's 3.0 does not. We have no stack of the original crash, so that it was this is an inference.

**Fix.** Each loop makes OpenSSL's state for its thread as it starts, in the room that `StartThread` sets aside.

**Test.** `SecurityTest.ALoopNeedsNoMemoryForItsFirstUseOfOpenSsl`.

**A second fix.** Another thread of the host can take that room first. If the host loaded the library late, as Python does, glibc then ended it for want of thread-local data.
One file is now compiled with TLS descriptors. The loader then puts the library's 448 bytes beside each thread's stack, out of 512 that glibc keeps for such libraries, and no thread allocates for them.
`test_nor_does_glibc_then_end_a_host_that_loaded_the_library_late` shows it.

| Option | Outcome |
|---|---|
| Static thread-local storage | Rejected. `dlopen` would fail in a host whose surplus is used up. |
| Descriptors in every file | Rejected. Where there is no surplus they allocate, and before glibc 2.40 that is known to spoil vector registers. |
| Probe the heap first, or fill the thread's cache of free blocks | Not built. The first [only narrows the race](later-connect-aborts-host.md), and a thread that gets no arena has no such cache. |

**Left.** The 512 bytes hold one of our libraries, so `sheaf.torch` beside `sheaf` still allocates. So does a C++ runtime that is loaded late with `libsheaf.so`.
And OpenSSL 3.6 still recurses, since its allocator cannot be replaced by then. The test's second case and `test_so_does_one_whose_new_thread_loses_its_room` are expected to fail.
