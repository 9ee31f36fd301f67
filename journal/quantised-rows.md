# Quantised rows

Production tables are quantised by row. Sheaf could take them only as `uint8`, whose pooling adds up the plain bytes. At 128 dimensions a row
has 256 B as float16, 136 B as `int8_rowwise` and 68 B as `int4_rowwise`. For 100 million rows, `sheaf plan` gives 27.5, 15.5 and 8.7 GB.

Both are element types whose `dim` counts values. Only `TableShape::row_bytes()` knows better, so the store, the caches and the read path did not change.

## Rounding

[Plain pooling](pooling.md) never fuses a multiplication with an addition. Models of PyTorch 2.10's operators were tried in NumPy first,
on 2,000 rows each of 2 to 130 dimensions:

| Model | Values with PyTorch's bits, 8-bit | 4-bit |
|---|---|---|
| Unpacking as `code * scale + bias`, rounded twice | 37% to 81% | 100% |
| Unpacking as `fma(code, scale, bias)` | 100% | 100% |
| Pooling as `fma(code, scale * weight, sum + bias * weight)` | 100% | 100% |

So these types fuse, and a ranker's scores do not change when it moves to Sheaf. A processor without AVX2 gets the same bits from `std::fma`, slowly.
Adding the biases up apart, once for each bag, would save one vector operation in four. It changes the bits, and was not built.

## The decoder

The old pooler kept sums in registers only for 16 and 32 floats, and only with AVX2. Now every type goes by blocks of up to eight vectors, with
AVX-512 where there is one. Sixteen 8-bit codes take four operations (widen, convert, add, fuse), and sixteen 4-bit codes five (blend, shift, permute,
add, fuse). With four vector units, a row of 128 cannot take less than 8 or 10 cycles.

- With every width, weighting and instruction set at `-O3`, the pooler had 342 kB of code. At `-O2`, with narrow blocks for the fallback, it had 186 kB.
- At `-O1`, GCC 12 kept the sums on the stack. At `-O2` it gave each vector's offset a register, and spilled the loop's own state. An empty `asm` stops that.
- Clang builds have only the fallback, so the sanitizer runs do not see the wide code. The first version's tests passed once under GCC's, where they take four minutes to compile.

`python -m tests.timing.compare_pooling` times it against PyTorch. This is one run of the first version, which chose its blocks for each bag, on an AMD EPYC
without AVX-512. A cell has the median nanoseconds for a row, Sheaf's and then PyTorch's.

| Rows | Dequantised | Bags of 1 | Of 10 | Of 10, weighted | Of 100 |
|---|---|---|---|---|---|
| 32 x float16 | 2.7, 3.1 | 7.5, 4.4 | 2.1, 2.5 | 2.3, 2.5 | 1.7, 1.8 |
| 64 x float16 | 7.2, 5.7 | 13.9, 7.1 | 4.9, 3.5 | 5.6, 3.5 | 3.7, 3.0 |
| 128 x float16 | 11.3, 11.7 | 21.7, 12.6 | 10.3, 7.7 | 10.7, 7.7 | 8.5, 8.6 |
| 32 x int8 | 4.0, 4.0 | 7.5, 4.8 | 2.9, 3.2 | 3.0, 2.9 | 2.6, 2.7 |
| 64 x int8 | 6.1, 6.0 | 13.3, 6.8 | 5.2, 4.3 | 5.5, 4.5 | 4.7, 4.2 |
| 128 x int8 | 11.8, 10.5 | 21.6, 14.6 | 11.0, 8.7 | 12.0, 12.0 | 10.1, 8.6 |
| 32 x int4 | 4.8, 4.5 | 6.2, 5.6 | 3.5, 5.3 | 3.9, 4.7 | 3.5, 4.3 |
| 64 x int4 | 6.9, 10.4 | 14.5, 9.1 | 6.5, 7.7 | 6.8, 8.0 | 5.8, 7.5 |
| 128 x int4 | 11.8, 15.5 | 23.3, 19.1 | 12.9, 15.2 | 14.2, 16.0 | 11.6, 14.7 |

Four bits met the aim of being no slower, in bags of 10 or more. Eight bits missed it by up to 26%, and bags of one by up to twice. Those took about twice as long as
dequantising, which writes the same bytes, so the cost was each bag's. Now a block of columns goes through all the bags of 128 rows, and statuses are counted apart.
That also removed the special cases for 16 and 32 floats, and left 162 kB.

Counting the statuses still cost 2 to 3 ns a bag, so whole bags now get theirs in a tight loop. These are CPU nanoseconds for a row with AVX-512, on one core
of a very busy machine: the median and the worst of five alternating runs.

| Rows | Before | Tight loop (chosen) | That, and prefetching 8 rows ahead |
|---|---|---|---|
| 32 x float16, bags of 1 | 6.3 (6.6) | 4.3 (4.8) | 4.9 (5.0) |
| 32 x float16, of 10 | 2.0 (2.1) | 1.7 (1.8) | 2.2 (2.2) |
| 128 x float16, of 1 | 14.6 (14.9) | 12.7 (13.4) | 13.2 (13.2) |
| 128 x float16, of 10 | 6.0 (6.4) | 5.7 (6.0) | 5.3 (6.1) |
| 32 x int8, of 1 | 5.8 (6.1) | 3.5 (4.2) | 3.9 (5.0) |
| 128 x int8, of 10 | 6.2 (6.7) | 5.6 (6.2) | 4.3 (4.8) |

Prefetching helps wide rows as much as it hurts narrow ones, so it was left out. Aligning the rows to cache lines, as PyTorch's are, changed nothing for wide ones.

**The aim is still missed.** Against PyTorch, float16 and int8 take 0.8 to 1.2 times as long at 32 dimensions, and 1.0 to 1.6 at 64 and 128.
Four bits take 0.5 to 1.0 times as long, but up to 1.3 in bags of one.

## Layouts

| Source | A row | Decision |
|---|---|---|
| PyTorch's prepack | Codes, scale, bias | Stored as it is, once `--dtype` says so. |
| A quantised module's checkpoint | A `quint8` or `quint4x2` tensor, with float32 scales and zero points | Packed as loading it would: the bias is minus their product, and 4 bits round both to float16. |
| TorchRec, split | Codes, and float16 scales and biases apart | Joined. Plain bytes could be codes of 8, 4 or 2 bits, so they need `--dtype`. |
| TorchRec, fused | A float16 scale and bias, codes, padding; or the reverse order | Refused by its name. Neither the order nor the padding is recorded. |

The first two are tested with PyTorch itself. TorchRec could not be installed, so its layouts were read in its source and FBGEMM's, and the tests imitate them.

The first version stopped suspecting a table's neighbours of being its scales once it had a row-wise type. Bare codes beside their scales were then refused with advice
that named `int8_rowwise`, and following it published garbage. Now only a type that the files state lifts the suspicion.
Quantised tensors in a distributed checkpoint are refused: PyTorch 2.10 could not save 4-bit ones there, and loaded 8-bit ones with other values.

Checking that scales look like scales was rejected: any four bytes of codes may pass for one, and rows are otherwise opaque.

An export states its type in a safetensors note. As `.npy` it would have come back as `uint8` unless the operator remembered a flag. The note's name speaks of
scales, so `58e08e7` refuses the file too.

## Older clients

Views are by model, and `58e08e7` cannot decode one with a new type. Its command was run against a new cluster.

| Option | An older client gets |
|---|---|
| Show it the table as `uint8` (not built) | Exact bytes, but wrong pools |
| Do nothing | "cannot reach the cluster: malformed message or record", after 10 s |
| The request for a view carries its sender's level (chosen) | "model q has a version with quantised rows, which this client's release cannot read: upgrade it", within a second |

It still read, published, diffed, verified, exported and rolled back another model. Two errors remain poor. A client that was already running says that the new version's "tables were
not learned in time". And `status` and `models` carry every model's manifests, so they say "malformed message or record".
