# What a publish costs

## Problem

Under load a rebuild gets only the CPU that the serving threads leave, and must be visible in 20 s. With 256 B rows it took 18
to 28 s, which capped that workload's rate. `experiments/publish-cost` has the programs. Everything ran on 32-core AMD EPYC
virtual machines with Linux 7.3, in plain text.

## Fresh memory is most of it

One of our machines hands memory that has been free for 2 s back to its hypervisor. Faulting in a huge page then takes 5.6 to
9.5 ms, with one thread or eight, against 0.075 ms for a page that was just freed. That is 3 to 4.5 core-seconds a GB, and about
60% of a rebuild there. The page cache pays it too, once the kernel's free fragments, 5 to 10 GB, are used up. So a small test
hides that part, and a test that follows another program's exit can hide all of it.

A node made these passes over each byte, and needed fresh memory twice:

| | Before | Now |
|---|---|---|
| On arrival | Out of the socket; three checksums | The same |
| To the disk | A zeroed page of the page cache; a copy into it | A copy into one reused huge page |
| To the table | Read back; a checksum; a zeroed huge page; empty slots marked; a copy to the slot | A zeroed huge page; a copy into it; a move within it |

## Where rows wait for the seal

A row's slot is known only once all of its table's IDs have come.

| Option | Fresh memory, over the tables' | |
|---|---|---|
| In the page cache, as before | 2 | Writing and dropping it also takes 0.5 ms a MB, against 0.06 for direct writes. |
| On the disk, with direct writes and reads | 1 | Not built. The disk would carry every byte twice. |
| In huge pages that are freed as tables are built | 1, and the largest table | Not built. That is 2 for a single table. |
| **In the table's own block, and then moved into place** | 1 | Needs the table's size beforehand. |

The publisher declares each table's rows, so a node knows its share but for the luck of hashing. It leaves room for three standard
deviations more, by calculation 2% of a node's memory on `kestrel` with 60 shards. In every other case the table is built from
the segment, as it is at a restart: too many or too few rows, a repeated ID, a writer that died, an undeclared size.

Full size, 60 x 3, idle, on 11 cores of a machine that keeps its memory. Three alternating runs of `publish_cost.py`, with the
CPU of all processes and the kernel:

| | Before, core-seconds | Now | Before, s | Now |
|---|---|---|---|---|
| 256 B, first publish | 137*, 55, 55 | 51, 50, 54 | 13.5*, 8.8, 8.6 | 7.0, 7.3, 8.1 |
| 256 B, rebuild | 122*, 55, 57 | 50, 47, 46 | 12.8*, 8.5, 8.3 | 7.3, 7.4, 7.3 |
| 256 B, 5% delta | 7.5, 7.8, 7.9 | 7.6, 8.3, 7.9 | 0.8, 0.8, 1.0 | 0.8, 0.9, 0.9 |
| 64 B in 4 lanes, first publish | 36, 37, 37 | 33, 30, 29 | 4.7, 5.4, 5.3 | 4.3, 4.7, 4.5 |
| 64 B in 4 lanes, rebuild | 33, 32, 30 | 30, 26, 26 | 4.2, 5.1, 4.4 | 4.3, 4.2, 4.2 |

\* The machine's first run, on memory that it had never used. The new code had no such run.

So a rebuild takes about 15% less CPU where memory is cheap.

Under load it was measured only at a quarter of the size, on the machine where memory is dear: 256 B rows, 15 x 3, 8 cores, 4,000
requests/s, runs of 24 s. Another process held most of the free fragments, as a full-size rebuild would. Three alternating runs:

| | Before | Now |
|---|---|---|
| The rebuild is visible after, s | 17.2, 13.7, 14.1 | 12.9, 8.2, 10.0 |
| On time in the worst cut-over | 64%, 88%, 98.2% | 67%, 99.6%, 99.0% |

The machine was busy with other work, so the shares say little. With the fragments free, at 5,000 requests/s and before the writes
were mended as below, there was no gain: 11.2 and 9.8 s before, and 11.7 and 13.4 s after.

At full size under load, on the machine where memory is dear, the rebuild still sets the max rate of 256 B rows. At 13,000 requests/s,
with 99.9% on time, it took 29 s on the 14 server cores, and 17.8 s when it could also use the idle time of the clients' 10
(`--load-anywhere`). The disk was then writing 1.4 GB/s, and has 19 GB to write.

What remains is flat. The publisher has a quarter to a third, much of it the kernel's three copies into sockets.

## Wrong guesses

- **Direct writes from ordinary memory** cut the CPU and doubled the rebuild's time, to 22 or 23 s, while the first publish did not
  change. The virtual disk has no indirect descriptors, so a write from 256 scattered pages fills its queue; a new process's pages
  are probably still adjacent. At a quarter of the size, one run each: 3.4 s through the page cache, 4.7 s direct, 2.6 s from a huge
  page, and 2.0 s once the nodes no longer wrote in step. Later pairs on a busy disk gave 8.8 against 5.7 s, and 2.8 against 2.9.
- **Loaders hardly stall serving threads.** We had counted consecutive `perf` samples in the kernel, but the kernel yields while it
  zeroes a huge page. `stalls.cc` measures the wait itself. Over two full publishes and two deltas at a quarter of the size, real-time
  threads on 8 cores woke over 2 ms late 68 times before and 44 after, and over 1 ms late 191 and 390 times. In a profile, huge pages
  caused 93 waits of about 1.6 ms, and the machine's own `kdamond` thread 46 of about 3.4 ms.
- **The first delta was not slow for being first.** It followed lookups, so the leader [paced its catalogs](cut-over-stalls.md). On
  60 x 3 a small delta took 0.4 to 0.7 s after a quiet spell, and 1.5 to 1.8 s within 2 s of one lookup.

## Not built

- **Keeping a retired version's pages for the next rebuild** would remove the fresh memory's cost, by calculation 60% of a rebuild on
  such a machine. For a daily rebuild they must be kept all day, so a node would always hold two versions' memory.
- Preparing XXH3's secrets for 16 rows at once cut a 256 B row's checksum from 27 to 16 ns, which is 2% of a rebuild.
