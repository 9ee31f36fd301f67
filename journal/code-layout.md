# Where the code lies

2027-01-10. Nothing in the build changes. Scripts: `experiments/code-layout`, at `13e7dd59`.

**Putting the hot functions together takes a call from 82 pages of code to 45, and saves between nothing and 2% of the CPU. A profile-guided build saves about 4%.**

## The problem

A node wakes for one call at a time, among a dozen other processes on its core, and finds its caches and its TLB cold. In a profile of `kestrel`, samples pile up on the first instructions of functions.
Our own code, apart from the gather and the copying of rows, is about a sixth of a request, and is spread over 17 MB of text.

## What a lookup touches

Pages of 4 KiB and lines of 64 bytes that hold instructions which ran for at least half of the lookups, under Callgrind. The ranker calls 11 nodes directly, with TLS, and its count includes the benchmark's own loop.
Valgrind has no AVX-512, so this is Zen 3's code. Data and the kernel are not counted.

| Build | A node's call: pages | Lines | A ranker's lookup: pages | Lines |
|---|---|---|---|---|
| As it is | 57 | 570 | 122 | 1,537 |
| 346 hot functions first, by `lld`'s ordering file | **19** | 547 | **60** | 1,509 |
| Link-time optimisation of the 57 files that hold them | 58 | 565 | 120 | 1,506 |
| `Error()` marked cold, and the failures of `SHEAF_TRY` and `SHEAF_ASSIGN` unlikely, in those files; not timed | 49 | 563 | 115 | 1,515 |
| Besides, in each: the cipher | 11 | 206 | 15 | 643 |
| The C library | 11 | 61 | 19 | 133 |
| Stubs for calls into libraries, and OpenSSL's comparison of tags | 3 | 15 | 3 | 18 |

Link-time optimisation inlines a quarter of the functions away, and leaves the footprint as it was. A static C library could save at most 13 pages of a node's 82. It would put glibc beyond the system's updates,
and the programs load their cipher and libcurl as they run, so it was not built. The guided builds were not counted.

## CPU

`kestrel` with a twentieth of its rows, at 60 x 3 with TLS, on 24 Zen 3 cores. Three clusters ran at once on the same cores: the plain build's and two others. Each took 2,500 requests/s from 25 rankers, for 6 s.
No answer was wrong. A request made 22 to 23.5 calls and cost about 2,600 us, against 13 and 1,700 in a real run. **So all is colder than there, and the shares may be too high.**

Each cluster chose its own plan, so the last column allows 70 us for each call more or fewer. That allowance is an estimate.

| Build | us a request less the plain build's, in three runs | With the allowance |
|---|---|---|
| Ordered | +17, -15, +9 | -38, -63, -20 |
| Link-time optimisation | -18, -64, +7 | -44, -69, -2 |
| Guided by a profile of 3 s of calm lookups | -101, -185, -95 | -58, -114, -45 |
| **Both of the last two** | **-140, -146, -162** | **-103, -99, -95** |

The guided build was trained on the workload that timed it. Its effect on other workloads, on faults and on publishing was not measured.

## The choice

| Option | Why not |
|---|---|
| Order the functions | At most 1 to 2%, for a list of mangled names that each change to the read path outdates, and another linker. |
| Link-time optimisation | At most 1 to 2%. Each of the test programs would repeat the work when it is linked. |
| Guide `make build` by a profile | It would compile the read path twice and start a cluster in between, so no two builds would be alike, and the compiler's cache would miss. |
| Commit the profile | It is binary, fits one compiler, and stops applying to each function that is edited. |

Guiding only the released packages would cost developers nothing, but the tests would then have to run on those. That is the next step, once the read path has settled.

## Wrong guess

That pages were the cost. We expected 40 to 80 us from the TLB misses of 38 pages in each call. Ordering leaves the number of lines, and of jumps that a cold predictor gets wrong, as it was, and those may be what a profile mends. We had no hardware counters to tell.
