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

- With every width, weighting and instruction set at `-O3`, the pooler had 342 kB of code. At `-O2`, with narrow blocks for the fallback, it has 186 kB.
- At `-O1`, GCC 12 kept the sums on the stack. At `-O2` it gave each vector's offset a register, and spilled the loop's own state. An empty `asm` stops that.
- Clang builds have only the fallback, so the sanitizer runs do not see the wide code. Its tests passed once under GCC's, where they take four minutes to compile.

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
