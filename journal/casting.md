# Casting while the rows stream

2027-01-10

## The problem

Trainers save float32, and rankers want two bytes a value or fewer. Sheaf converted nothing, so its checkpoint readers were of no use for the usual job. A model that tried it as a new user
wrote a converter, which took 1.3 GB for a table of 512 MB, and `verify` then rejected the checkpoint.

## Where it is done

| Option | Outcome |
|---|---|
| In each file reader | Arrays and Parquet would need it again, in Python, with other bits. Not built. |
| On the nodes | Each replica would convert, and the network would carry float32 three times. Not built. |
| **A row source that wraps another** | **Chosen.** A publish, a diff, a draft's part, a dry run and `verify` all read an `Input`, so each gets it unchanged, from any format. It holds one chunk. |

Only float64 is rounded in the readers, since no table has that type. PyTorch also goes through float32.

## The bits

They were compared with PyTorch 2.10 on 8 million random bit patterns, and on 1.2 million rows of ten dimensions for each row-wise type, and none differed. `test_cast.py` repeats a part of that on a cluster. What it took:

- No fused multiply and add, and the default rounding mode whatever the host has set.
- For 8 bits, the factor is 255 / (range + 1e-8), not one over the scale. For 4 bits, the bias and then the scale are rounded to float16 before any code is made.
- If a row's least value is a zero, its sign depends on the order of the comparisons. So they go in eight lanes, as PyTorch's do, also where the processor has sixteen.
- PyTorch's vector code makes every NaN `0xffff` in bfloat16. The test asks only that it stays a NaN.

A row with a NaN or an infinity cannot be packed: its scale would spoil its finite values too. So it is refused, even without `--check finite`.
The fast path only says whether a chunk has a bad row. The chunk is then converted again row by row, to name the ID.

## The kernels

They are plain loops and GCC's vector types, compiled for three processors. These are GB/s of float32 from the cache, the best of hundreds of calls on one busy core.

| Values in a row | `float16` | `bfloat16` | 8 bits, row by row | By 16 rows | 4 bits, row by row | By 16 rows |
|---|---|---|---|---|---|---|
| 16 | 17 | 32 | 6.0 | 6.2 | 3.1 | 4.7 |
| 64 | 17 | 33 | 7.7 | 11.2 | 5.1 | 8.8 |
| 256 | 17 | 32 | 11.0 | 12.3 | 9.1 | 10.0 |

A row's scale is one long chain of roundings and divisions, so sixteen rows' are now worked out side by side.

I had only timed AVX-512. Counting instructions under Valgrind, which has only AVX2, showed 26 for each value of float16: without masks, GCC will not vectorise a sum that might trap.
`-fno-trapping-math` took that to 7, and AVX2 from 2.0 GB/s to 7.1.

## What a publish costs

The aim was at most a third more time. No quiet machine was free, so **wall time was not measured**. These are milliseconds of the publisher's CPU, user and system, as the median and range of three alternating rounds.
The cluster was one shard of two replicas on tmpfs, with TLS, on eight cores that other work kept at a load of 60 to 120. The IDs are random, and the files are unsealed `.npy` in memory. Python publishes tensors.
"Ready" is the same rows, converted beforehand, and leaves that conversion out. Instructions are the command's, for 200,000 rows of 64, under Cachegrind, since the machine has no counters.

| | Command, 500,000 x 64 | Python | Command, 1,000,000 x 16 | Python | Million instructions |
|---|---|---|---|---|---|
| float32, as it is | 407 (391 to 476) | 379 (363 to 410) | 296 (272 to 316) | 255 (245 to 282) | 443 |
| `--check finite` | 494 (451 to 516) | 381 (362 to 462) | 289 (285 to 293) | 318 (156 to 347) | 450 |
| `--cast float16` | 306 (243 to 356) | 204 (192 to 218) | 256 (243 to 311) | 193 (178 to 303) | 377 |
| ready | 297 (216 to 332) | 192 (156 to 217) | 185 (169 to 207) | 113 (102 to 144) | 288 |
| `--cast int8_rowwise` | 266 (254 to 280) | 157 (156 to 173) | 170 (170 to 201) | 190 (121 to 207) | 284 |
| ready | 172 (171 to 189) | 121 (102 to 186) | 176 (142 to 242) | 100 (83 to 122) | 226 |
| `--cast int4_rowwise` | 215 (164 to 231) | 116 (115 to 120) | 150 (134 to 191) | 89 (75 to 119) | 250 |
| ready | 161 (142 to 165) | 85 (74 to 88) | 129 (127 to 186) | 73 (67 to 77) | 180 |

- **Against publishing the same checkpoint, a cast is always cheaper,** by 14% to 69%, since fewer bytes are hashed, encrypted and sent.
- Against ready rows, it adds 26% to 39% of the publisher's instructions, and from nothing to 90% of its CPU in these noisy runs. Part of that is reading two to seven times the bytes, which no kernel saves.
  The two nodes spent another 200 to 900 ms either way.
- With 1,000 rows, every way took 47 to 57 ms in the command and 24 to 30 in Python, and none stood out.
- The command's peak memory was 43 to 70 MiB with a cast, and 56 to 75 without. It was 60 to 64 for a table of 256 MB.

An earlier run, of 1,000,000 x 64 with the row-by-row kernels, gave 1,038 ms for float32, and 655, 482 and 480 for the three casts against 555, 374 and 272 ready. Three more were stopped unfinished, since the cores were too busy.

## Reading ahead

Against ready rows, the cast's cost was all on the one thread that also sorts the rows into shards. So files are now read and converted on another, at most eight chunks ahead (`src/input/read_ahead.h`).

| Option | Verdict |
|---|---|
| Faster kernels, such as the processor's own rounding to float16 | Not built. It leaves the reading of two to seven times the bytes, and the row-wise types. |
| Hand the sorting to another thread | Not built. It asks the caller whether to stop, which Python allows only on its own thread. |
| **Read and convert on another thread** | Chosen. At first only for files, since arrays and Parquet come from Python. |

These are millions of instructions on the publishing thread, under Callgrind with AVX2, for 200,000 x 64 and 400,000 x 16. The new thread has 60 to 114.

| | Ready | Cast, before | Cast, now |
|---|---|---|---|
| `float16` | 69, 80 | 157, 124 | 69, 79 |
| `int8_rowwise` | 69, 79 | 128, 134 | 68, 79 |
| `int4_rowwise` | 67, 80 | 136, 142 | 66, 80 |

**Wall time is still only rough.** `experiments/casting/times.py` ran three turns on eight cores at a load of about 40, with two shards of two replicas on tmpfs. These are medians and ranges in ms.

| | Ready | Cast, before | Cast, now |
|---|---|---|---|
| 2,000,000 x 64, `float16` | 3,117 (1,178 to 4,775) | 1,405 (1,179 to 2,904) | 1,228 (1,024 to 2,388) |
| `int8_rowwise` | 624 (474 to 1,074) | 554 (491 to 661) | 539 (505 to 691) |
| `int4_rowwise` | 432 (372 to 587) | 515 (486 to 567) | 546 (508 to 641) |
| 4,000,000 x 16, `float16` | 1,669 (1,369 to 2,854) | 2,700 (1,262 to 2,727) | 1,202 (867 to 3,519) |
| `int8_rowwise` | 1,006 (676 to 1,430) | 1,087 (852 to 1,107) | 893 (768 to 1,372) |
| `int4_rowwise` | 574 (492 to 667) | 750 (597 to 920) | 666 (522 to 1,008) |

No median is a third above ready rows, but the ranges are wider than that, and a second thread gains nothing where no core is free. The command's CPU is 5% to 61% above ready rows', and was 8% to 41%: the chunks are copied once more.
A sealed float32 checkpoint also has two to seven times as many bytes to check against its seal, with or without a cast. Python's arrays were not timed again.

### Arrays too

Python must be asked for each chunk on its own thread. But a chunk has up to 32 MiB and lasts for its visit, so another thread now converts it in pieces meanwhile. Before, all of it was converted into one buffer, and only then sent.
These are ms of CPU on the thread that called `publish`, in three turns at `-O1`, for one shard of two replicas on tmpfs:

| | Ready | Cast, before | Cast, now |
|---|---|---|---|
| 500,000 x 64, `float16` | 13 to 33 | 65 to 91 | 26 to 29 |
| `int8_rowwise` | 10 to 17 | 61 to 64 | 19 to 21 |
| `int4_rowwise` | 9 to 12 | 61 to 64 | 14 to 16 |
| 1,000,000 x 16, `float16` | 13 to 20 | 37 to 42 | 16 to 22 |
| `int8_rowwise` | 10 to 17 | 67 to 71 | 15 to 20 |
| `int4_rowwise` | 12 to 19 | 79 to 97 | 16 |

The eight cores had a load of about 70, so wall time shows nothing of the aim. It does show the price: with no core free, the two threads wait for each other, and two of the six medians were over twice ready rows'. One was before.

Later the same cores were idle, and each build ran once more, with ready and cast rows in turns. The six medians of a cast were from 15% below ready rows' to 22% above, and in the old build from 1% below to 16% above. Single publishes took 104 to 373 ms, and differed up to twofold.
So arrays meet the aim, roughly, and already did: **the second thread has shown no gain in wall time.**

### At release 0.3.0

`times.py` ran three more turns at `-O1`, on eight cores of which other work took half or more. These are the medians of a cast over those of ready rows, for the command and then for arrays.

| | `float16` | `int8_rowwise` | `int4_rowwise` |
|---|---|---|---|
| 2,000,000 x 64 | 0.90; 1.04 | 1.30; 1.26 | **1.39**; 1.29 |
| 4,000,000 x 16 | 0.75; 1.03 | 0.83; 1.15 | **1.34**; **1.55** |

So against rows that were packed beforehand at no cost, 4 bits missed the third in three of four.

An optimised build on 24 quiet cores then ran five turns. I kept only the second table's figures: 4,000,000 x 16 gave 0.92; 0.93 for `float16`, 0.99; 1.06 for 8 bits, and **1.45**; 1.00 for 4 bits.
So the command still misses the third there, with 341 ms (259 to 371) against 235 (228 to 281).
