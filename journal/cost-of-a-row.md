# The cost of a row in the reader

## The problem

With calls merged, about 300 us of a 360 us request went with the rows. The first profile of the engine's threads had
23% in copying rows to the caller, 13% in the kernel's copy out of the socket, and 18% in planning.

## Where rows wait

A reply could be scattered into the callers' buffers as it arrives, or kept until the batch is whole. We keep it. The
reason was safety first: the caller's memory is written once, at hand-over, so a late reply, a losing hedge or an
attempt at another version cannot touch it, and no code is needed to make that so. It also lets the caller supply the
buffer at hand-over, so one warm buffer a thread serves every request, rather than 256 KB of cold memory for each one in
flight. We did not build the scattering form.

The price is that replies have left the nearest caches by the time they are read.

## Tried

**Trusting the processor to overlap the misses.** Wrong. The copy loop has no dependent loads, and we expected it to
keep two dozen in flight. Random 64 B copies out of a 64 MB region:

| | Ordinary pages | Huge pages |
|---|---|---|
| No prefetch | 29.5 ns | 23.2 ns |
| 16 rows ahead | 13.0 ns | 8.9 ns |
| 48 rows ahead | 12.3 ns | 5.4 ns |

Assembly now locates every row first and prefetches 48 ahead. With prefetching in the planner and a vectorised cache
probe, the client went from about 250 to 174 us a request at 60,000 requests/s. Both runs shared the machine with
compilers, the first more so, so the true gain is smaller: assembly itself went from 23% of the engine to 17%.

**Huge pages for the receive buffers.** Through glibc's tunable, 595 us against 634 at 30,000 requests/s, in one pair of
probes, which is within the drift. A fresh huge page also took 6 ms to fault in on this virtual machine, on a thread
that serves. Not adopted.

**Sending replies without a copy.** The kernel's zeroing and filling of socket pages was 28% of a shard's time, so we
expected 40 us a request from `vmsplice` (`experiments/read-path/splice.patch`). In three alternating runs at 50,000
requests/s, shards took 290 to 293 us a request without it and 289 to 299 with it, and the client 251 to 255 against 264
to 287. Both were overloaded on that machine. The cache misses move; they do not go away. It would also have needed
acknowledgements in the protocol. Dropped.

**Dropping repeats across a batch.** We expected 10 to 14% fewer rows on `kestrel`. Bytes on the wire fell from 206 KB a
request to 202 KB in batches of 17, and to 194 KB in batches of 49, because the cache has already taken the IDs that
repeat. The pass is 7% of the engine's time, so on `kestrel` it about breaks even. It stays, because it is what blunts
a storm in the moments before the cache learns it. The table of repeats is lossy and never cleared, since a missed
repeat only fetches a row twice.

## Timing the loops in place

On a machine that drifts by a tenth from one probe to the next, no probe can show a gain of 3%. So each run of a loop took one
of several variants at random, inside a real run at 46,000 to 50,000 requests/s, and was timed by itself
(`experiments/read-path/inner-loops.patch`). Identical variants then agreed to 1%. An AMD EPYC (Zen 5), in ns an ID; compare
only within a column:

| Copying rows to the caller | | | Planning | |
|---|---|---|---|---|
| Into the second-level cache, 48 rows ahead, as before | 11.1 | | Repeats found without a branch, as before | 13.2 |
| The same, 96 ahead | 10.1 | | **A tag beside each position, and a branch** | 9.4 |
| Into the first-level cache, 96 ahead; later, 128 | 7.9 | 7.6 | The same in a table twice the size | 10.3 |
| **The second at 128, and the first at 64** | | 7.3 | Repeats not dropped at all | 7.9 |

We had made the search for repeats branch-free because no branch on an ID is predictable. But only 3% of IDs repeat, so this one
is, and the branch-free form paid two more dependent loads for every ID. Prefetching into the first level alone was twice as
slow [on Zen 4](index-layout.md), so we do both. In the gather it would save 9% on Zen 5, and we left that.

Two wrong guesses. The loops whose store addresses depend on loads were slowest, so we suspected that speculative store bypass
was off; with warm data they take 1 ns a row either way. And we blamed the gather's 100 ns for a 256 B row on its cold reply
buffer; touching the buffer beforehand, untimed, saved 2%. It is the slots' lines, from a memory that the host shares out.

## What is left

At 44,000 requests/s the engine's threads spend 13% in the kernel's copy, 16% assembling, 14% planning and 6% on
checksums. A shard spends 24% gathering and 17% having the kernel zero and fill socket pages. Each row crosses between
caches about six times, and on shared cores that, not arithmetic, is the limit.
