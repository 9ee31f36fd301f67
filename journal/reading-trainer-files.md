# What to skip and what to refuse in a trainer's output

The list of suspect names below has been replaced: see [input-rule.md](input-rule.md).

## Problem

Output folders hold stray files, which must not disturb a publish. But IDs are optional, so skipping the wrong file does
not fail: it publishes every vector under the wrong ID, and every checksum downstream agrees.

## Choice

A file is skipped only if skipping it cannot change which ID a row gets, or whether a row is there.

| Case | Easy behaviour | What it would do | Sheaf |
|---|---|---|---|
| `id.npy`, `ids.csv` or `ids.npy.gz` beside `vectors.npy` | Skip unknown files | Row i gets ID i | Refuses |
| `user._mch_sorted_raw_ids` in a state dict | Skip tensors that are not matrices | The same | Refuses, even with `--table` |
| `vectors-0.npy` to `vectors-6.npy` | Check for gaps | Miss an absent last part | Needs `-of-8` names or `_SUCCESS` |
| HugeCTR's headerless files | Divide the two sizes | Take half a file for half the dimension | Needs `--dim` |
| `--dtype float16` on float32 files | Ignore the flag | Let the user believe in a conversion | Refuses |
| A table named `_user` | Skip names with an underscore, as Spark does | Publish without the table | Publishes it, if it holds `vectors.npy` or `deleted.npy` |

My first version got two of these wrong, which I found by rereading it against this rule: it skipped `ids.csv`, and it
skipped `_user`.

A later trial with files saved by NumPy, PyTorch and safetensors, by a model that had read only the manual, found the rule
still broken in three places. Each published every row under its row number, with no error:

| Input | Why it got through | Now |
|---|---|---|
| `user_ids.txt` or `vocab.txt` beside `vectors.npy` | Only the bare stems `ids`, `id`, `key` and `keys` were suspects | Any such word in a name is, if the table has no IDs |
| A TorchRec virtual table's `weight_id`, with `--table` | Its shape is [n, 1], so it passed for another table's vectors | It is read as the IDs |
| Tensors `embeddings` and `ids`, with `--table embeddings` | `ids` passed for part of a table that was not chosen | The file is one table; elsewhere, IDs with no vectors of their own are suspects |

The price is a refusal for a harmless `run_id.txt` in a table's folder, if that table has no IDs.

Files are read with `pread`, not mapped. A mapped file that a trainer truncates kills the process with SIGBUS, where a
read returns an error that names the file. The copy is about 3% of the publisher's CPU time.

A shard node finds conflicting duplicates while it builds its index, so the publisher needs no set of all IDs. It knows
only the table and the ID then, and reads that table again to name both files. Only a failing publish pays for that.

## Cost of the layouts

The publisher's CPU time for 128 MB of vectors to 8 shards x 3, one run each on a busy machine:

| Input | User | System |
|---|---|---|
| 2,000,000 x 64 B, row-major | 0.09 s | 0.19 s |
| The same, column-major | 0.12 s | 0.23 s |
| The same, big-endian | 0.14 s | 0.20 s |
| The same, safetensors with int32 IDs | 0.15 s | 0.21 s |
| The same, in 4,000 parts with IDs | 0.18 s | 0.32 s |
| 2,000 tables of 1,000 rows | 0.19 s | 0.28 s |
| 8,000 x 16 KB, column-major | 0.30 s | 0.26 s |

The worst gap was elsewhere: `sheaf verify` looked rows up in the publisher's 256 KB chunks, and took 8.6 s for 20 million
rows, 5.8 s of it in the kernel. With 4 MB lookups, two runs took 3.7 and 5.6 s, with 1.0 and 1.8 s in the kernel.
