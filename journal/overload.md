# Overload: a limit that adapts

## The problem

The first engine had what the prototype had shown to be needed: a fixed cap on bytes in flight (12 MiB a thread) and
refusal after a third of the deadline. On a slower machine, offered 70,000 requests/s, it kept about 28 cores busy and
answered **none** on time, in six runs of six. A request waited 4 ms for a place, and then shared its thread with
another batch for longer than the 8 ms that it had left.

No fixed cap is right for every machine, row size and deadline.

## What we did

- The limit follows the outcome. A batch that uses over 90% of its time takes a third of its bytes off the limit, and
  any other adds a tenth.
- While refusals are going on, the newest requests leave first. In arrival order, every request that is served has
  first waited as long as it may.
- Batches shrink with the limit, down to 3 MiB.

The limit is too slow for a sudden overload of the engine's own threads, so [a batch now waits for a free one](a-paused-router.md).

A model of the threads as shared processors is in `src/routing/intake_test.cc`; the measured goodput is in
[the first release's figures](figures-of-the-first-release.md#tail-cache-and-overload).

## What failed

- **A low floor.** With a floor of 2 MiB a thread and batches of fixed size, a noisy machine pushed the limit to a third
  of a batch a thread. Latency did not fall, since it came from the noise, and 43% of requests were refused with most
  cores idle.
- **Shrinking batches too far.** Down to 1.8 MiB, calls a request rose from 2.4 to over 5, so the engine lost capacity
  just when it lacked it. The floor is now 4 MiB a thread.
- **Queueing the cache's fills.** They have long deadlines, so newest-first starved them, and a cut-over under overload
  left the hit share at 0 for seconds. They now skip the queue; there is only ever one.
- **Settling late batches.** After a timeout, each request scanned all its 4,000 IDs for a shard that might still
  answer. That was 4% of the engine's time, and only when overloaded.
