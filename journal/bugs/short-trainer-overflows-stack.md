# A trainer that was short of memory crashed in an upload thread

**Found by** CI on a busy machine: `test_a_trainer_that_is_short_of_memory_gets_an_exception` died of SIGSEGV, once. 2,500 more runs did not repeat it.

**Cause.** The kernel's log showed an upload thread at its stack's guard page, inside `malloc`. Our first guess was a resend that fails at once and recurses. But the Python
environment has OpenSSL 3.6, and a ten-line program shows that it recurses for ever if a thread's first use finds no memory: reporting the failure needs the same allocation.
Debian's 3.0 does not. We have no stack of the original crash, so that it was this is an inference.

**Fix.** Each loop makes OpenSSL's state for its thread as it starts, in the room that `StartThread` sets aside.

**Left.** Another thread of the host can take that room first. If the host loaded the library late, as Python does, glibc then ends it for want of thread-local data.
`test_so_does_one_whose_new_thread_loses_its_room` and the next are expected to fail. The first passes with Debian's OpenSSL.

**Test.** `SecurityTest.ALoopNeedsNoMemoryForItsFirstUseOfOpenSsl`.

**Options for what is left,** none of them built. Static thread-local storage would spare glibc's allocation, but `dlopen` then fails in a host whose small surplus is used up, which is worse. TLS descriptors
use that surplus only if there is some. Neither helps OpenSSL, whose allocator we cannot replace by then. Probing the heap first only narrows the race, as [another bug](later-connect-aborts-host.md) showed.
