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

The kernels are plain loops and GCC's vector types, compiled for three processors. On one core, from the cache, they read 11 GB/s of float32 for float16 and 21 for bfloat16.
With 16 values a row, the row-wise types reach 4.8 (8 bits) and 1.9 (4 bits), and with 256, 9.0 and 7.4. The processor's own instruction for float16 was not needed.
