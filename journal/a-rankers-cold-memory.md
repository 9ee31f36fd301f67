# A quiet ranker's cold memory

2027-01-09. Code: `RowCopier`, `Bytes::PoolLoan`, `LookupQueue::EndOfCycle`. The switches, which apply to `f846fd2`, and the runs are in `experiments/rankers-cost`.

## The problem

A quiet ranker spent 370 to 440 us on a `kestrel` lookup at 60 x 3, where a lean prototype needs about 250. **That was not reached:**
the gains below add up to 23 us, or 29 with TLS. A profile at 19,000 lookups/s, on 10 Zen 5 cores:

| Part | us | Floor |
|---|---|---|
| Eleven sends, in the kernel. On loopback, 53 of it delivers them and wakes nodes, and 32 takes acknowledgements and frees buffers | 141 | With the next row, about 90 on warm sockets, [by estimate](a-lone-lookup.md) |
| Receiving, half of it the copy | 63 | |
| The kernel's sleeps, timers and the rest | 38 | |
| Copying rows out | 41 | 16, if one core fetches cold memory at 16 GB/s |
| Checksums, and the benchmark's digest | 11 | 8 |
| All other user code, of which planning is about 30 and `malloc` 13 | 141 | |

So the kernel alone takes what the whole prototype does. No rewriting of the user code gets there with 11 TCP calls.

## Method

Run 1 gave each client one variant for good. Identical variants differed by 1 us. But on a loaded host they differed by 14, and one
switch seemed to gain 39 us that later gained nothing, probably because a variant's clients shared cores. Those two runs are void.

In runs 2 and 3, each client drew all its switches afresh four times a second. A regression then held the client and the moment fixed.
A probe of 20 s judges a dozen switches, each by itself. It does not see what a switch costs servers or other clients.

## Each change by itself

In us of the client's CPU for a lookup. No answer was wrong.

| | Run 1: 16,000/s | Run 2: 15,000/s | Run 3: TLS, 11,000/s | Kept |
|---|---|---|---|---|
| The whole; the standard error | 371; 1.2 | 413; 0.3 | 568; 0.6 | |
| The output is fetched 8 KiB ahead | -11.7 | -9.9 | -8.2 | Yes |
| The caller uses the worker's pool of buffers | | -5.8 | -6.7 | Yes |
| A batch and its calls lie in one recycled block | | -3.5 | -3.2 | Yes |
| No wait for company with up to two lookups in flight | | -3.9 | -6.9 | In another form |
| The cipher's keys are fetched together | | | -4.2 | Yes |
| Every timer 4 ms later (a bound) | | -4.2 | -7.8 | No: it delays hedges |
| The first review after 20 ms | | -0.9 | -0.9 | No |
| Fetching ahead calls' headers, the batch, the worker or the next free block | | -1.2 to +0.3 | -1.2 to -0.2 | No |
| Buffers on a huge page | -2.3 | | | No: 2 MiB a thread |
| Streaming stores | +0.7 | | | No |
| Fetching the receive buffer before the kernel fills it | +29.6 | | | No |
| Counting each shard's IDs in a vector register | | +1.7 | +2.3 | No |
| Fetching a record's destination while it is decrypted; or sealed | | | +1.1; +0.2 | No |

OpenSSL's read-ahead and kept buffers, Reno, and writing the output by string instructions were tried only in the void runs.

## What is not shown

These are the switches' figures. The finished forms were not compared with the old code, nor were a busy client, tiny lookups or wide rows.
The queue's finished rule differs from its switch, which would have stopped a busy client's tiny lookups from merging: two batches
may leave in a window, and only where lookups are rare.

## Wrong guesses

- [Fetching the output ahead](a-lone-lookup.md) had been dropped at 3 ± 11 us. It is the largest gain here: that method was too coarse.
- We expected about 10 us each from the receive buffer, from counting in registers and from fetching small objects, and 20 from
  hiding TLS's last copy behind the cipher. None gained more than 1.
