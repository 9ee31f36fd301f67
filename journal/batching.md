# One queue, and one call a shard for a whole batch

## The problem

A request of 4,000 IDs touches all 60 shards. Measurements on a prototype had put one call at 26 us of CPU, both sides
together, so unmerged calls would cost 1,560 us a request, four times everything else. Calls had to be shared between
requests, and the waiting for company had to fit in 12 ms.

## Options

**A call for each request, with writes merged by thread.** This was the prototype. Each thread merges only its own
requests, so with 16 threads at 50,000 requests/s a thread waits 5 ms to collect 16. It also keeps 60 calls' worth of
bookkeeping, checksums and hedge timers for every request.

**One queue for all threads, and the batch as the unit (chosen).** Sixteen requests arrive in 0.3 ms whatever the
number of threads, and the whole batch goes to the least loaded thread. A shard gets one call, sorted by table. The
call, not the request, is hedged. A thread that is stalled simply gets no new batch.

**Threads that each own some shards' sockets.** Messages would then not depend on batch size at all. We did not build
it. Every batch would wait for every such thread, and a spin test on our machine showed single processors stalling for
4 to 27 ms, so one stall would hit all requests rather than one batch.

## Batch size

`kestrel`, direct, 50,000 requests/s, 32 shared processors, one probe of 3 s each.

| Batch | Calls a request | CPU a request | Median |
|---|---|---|---|
| 3 MiB, 13 requests | 4.6 | 414 us | 3.4 ms |
| 6 MiB, 25 requests | 2.4 | 362 to 370 us | 4.1 to 4.7 ms |
| 12 MiB, 49 requests | 1.2 | 322 to 331 us | 7.1 to 7.4 ms, and 3% late |

The slope is 26 us a call, as the prototype had found. The limit on batch size is latency: one thread plans, sends,
receives and assembles the whole batch, so the median is about the batch size times the client's CPU a request.

We first took 6 MiB. Forty minutes later the same binary on the same virtual machine needed 560 to 600 us a request,
because the host had filled the other halves of our cores. Then 6 MiB was 2% late at 30,000 requests/s, while 4 MiB
passed at 36,000. We took 4 MiB, which costs about 30 us a request more on a fast machine.

On a later day the machine was fast again, and at 60,000 requests/s the median was 2.5 ms of the 12. No constant suits
both days, so the size now follows the time that full batches take. It tracks their quickest tenth, not their mean:
queueing slows the rest, and smaller batches would then add work just when there is too much. Four alternating probes each,
on 24 processors at 66,000 requests/s:

| Batch | Calls a request | Missed | Median |
|---|---|---|---|
| 4 MiB | 3.5 | 3.4, 1.3, 3.1, 4.7% | 4.0 ms |
| 6 MiB | 2.4 | 2.9, 0.0, 0.5, 0.4% | 4.1 ms |
| **The quickest tenth take a quarter of the deadline** | 2.6 | 0.0, 0.0, 0.1, 0.2% | 3.4 ms |
| A third of the deadline | 2.1 | 0.1, 0.0, 0.1, 0.2% | 4.1 ms |

At 58,000 the last had a p99 of 9.8 ms, against 8.4 ms for a quarter and 7.3 ms for 4 MiB. With 256 B rows the
machine was saturated in those probes, and they decided nothing.

## Wrong guesses

- We expected 200 us a request in all. Calls cost what we expected, but rows cost more than twice as much
  ([the cost of a row](cost-of-a-row.md)).
- When the machine slowed, we blamed idle processors halting. Keeping every processor awake with an idle-priority
  spinner gave 553 to 619 us against 635 to 647: too little to explain it. A pure arithmetic loop ran at anywhere from
  320 to 740 units on different processors, which did.
- Pinning neighbouring shards to one core, so that consecutive writes would need one wake-up, gave 48% on time against
  97%. It was one run, with other work on the machine, and we did not pursue it.

## What is left

Waking a shard's idle processor is 11% of the engine's time, and the rest of a write another 17%. We expected 10% from
handing assembly to other threads. [It lost](sharing-a-batch.md), except at light load.
