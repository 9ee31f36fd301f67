# Compaction copies only what is live

2027-01-07. Code: `src/store/sweep.cc`. Benchmark: `tests/timing/time_deltas.cc`.

## Problem

Compaction wrote a table's oldest retained content anew, from memory, once its layers exceeded it by a quarter or numbered 33.

- It needed room for a whole table on top of the waste and the retained deltas, about 2.4 times a share. On a disk of 2.3 it
  failed for ever, and deltas then filled the rest.
- The 33rd delta of one row rewrote a table of any size.
- A deleted row could stay on the disk for ever, if too little else changed.

## Options

| Option | Verdict |
|---|---|
| Compact earlier when the disk is small | A burst of deltas still leaves no room, and then no way out. Not built. |
| Punch holes in old segments | A segment would no longer match its index, which changes the format. Not built. |
| Copy only a segment's live records, from memory | Nothing checks a part of a table, so damaged memory could replace a sound file. Not built. |
| **Copy only a segment's live records, from the file** | The more waste there is, the less room it needs: about twice the live bytes at the peak. Chunks have checksums, and the format stays. |

Which records are live is found by reading the layers' IDs, newest first, into a set. A layer that two branches share keeps what
either needs, so it stays shared. Rewriting from memory remains, for damaged files alone.

A sweep that finds the disk full tries again with smaller segments, whose removal makes room for the larger. Our first rule took
the room from the bytes that the failed try had written. That is zero when the first chunk fails, and a test with a full disk stayed stuck.

Purging is by the clock, twice a day, and not by each row's age, which would have to be stored. It rewrites every segment with a dead record.

## Measurements

One table of 256 B rows, through the store's interface, on a real disk. CPU is the store's thread, with compaction and retiring but not
the network. One run each, on a Zen 5 virtual machine that was also compiling.

| | 13 million rows | 3 million | Target |
|---|---|---|---|
| A delta of one new ID, mean of 24 with a merge among them; and in a twentieth of the rows | 1.7 ms; 1.9 ms | 2.1 ms; 1.7 ms | Twice |
| A delta of 5%, a tenth of it new IDs, mean of 24 | 0.90 s | 0.15 s | |
| A rebuild, before and after the deltas | 3.8 s; 5.1 s | 0.26 s; 0.29 s | |
| The delta over the rebuild | 0.18 to 0.24 | **0.5 to 0.6** | 0.2 |
| Lookups after the deltas, over fresh | 1.01 | 1.04 | 1.1 |
| Memory with three versions, over the rows | 1.20 | 1.20 | 1.4 |
| Disk at the peak, over the rows | 2.10 | 2.10 | |
| A restart; and with a thread spinning on each core | 13 s; **63 s** | 1.7 s; 2.3 s | 3 times |

**A 5% delta misses its target where a rebuild is cheap.** A rebuild took 290 ns a row or more in the large run and 85 in the small one, probably
because only the large one needed memory that the host had to supply. A staged rebuild is two sequential copies and two checksums. A delta also
reads the rows that it displaces, copies the index and retires a version, and about half of its cost is its share of the sweeps. Allowing more waste
would halve that half, but a rebuild would then not fit the small disk without a purge first.

The large run's busy restart shared its four cores with other programs' tests too, so it had more than one rival a core. It was not repeated.
