# What a Parquet folder says about itself

2027-01-07. This applies [the rule for input](input-rule.md) to Parquet, and ends Python's own publish flow.

## The problem

The reader took every visible file beside a `_SUCCESS`, and two columns of each. Checks from outside showed it publishing,
with no error, a folder that had lost a part, a part left from an earlier export, a mix of two exports, and rows that a
change feed had deleted. In each case the folder held the proof. Meanwhile it refused sound folders from pyarrow, Dask and
Ray, which write no `_SUCCESS`.

Python also had its own publish, dry run and verify, which had drifted from the command's. Its dry run passed a delta of
another shape, a reused key reported success for other rows, and the slower of two attempts with one key cancelled the
other's commit.

## One flow

Arrays and Parquet are now row sources for `src/writer`, and folders are listed and watched by `src/input`. All three
faults went with the second flow, and none needed code of its own. C++ pulls chunks from a Python generator, and sends
each without the GIL. The chunks keep Python's size of 8 or 32 MiB, not the writer's 256 KiB: the GIL is taken after each,
and a busy Python thread holds it for 5 ms at a time. Smaller chunks were not measured.

The first build leaked every Parquet publish's input. The C++ object owned the source, which pointed back at it, and
Python's collector cannot see such a cycle. nanobind reported it at exit.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| A commit log | Refuse Delta Lake, Iceberg, Hudi and Spark streams, also when the path lies inside one | Reading it. Checkpoints, deletion vectors and column mapping make a partial reader a new way to guess. |
| Databricks' markers | Obey them: they are two lists of names, and such folders published before | Refusing them |
| A change feed | Publish it if every row is a write, and otherwise refuse it | Applying deletes, which needs each feed's order of events |
| Other columns | Pass them over and name them, unless they mark rows as gone or could decode the vectors | Refusing all, which would stop every export with a title or a timestamp |
| Finding a column of changes | By its name, or by its values if it is text with at most 16 of them | By name alone. Reading all text, since a table of words has the word "delete". |
| Finding a scale | Beside int8 or uint8, any fractional column. Beside floats, by name. | By name alone: a scale can be called `alpha` |
| A gap in the numbers | Proof of loss only where the writer leaves none: Dask, pyarrow, and the files of one Spark task | Any gap. Spark writes no file for an empty partition. |
| Two jobs' IDs in Spark's names | Publish: append mode does that | Taking the older for leftovers |

A flag under an unknown name, such as `zapped` or `sign`, was at first only named, and its deleted rows were served. No list of
names ends that, so a column that divides the rows by yes and no, or by 0 and 1, is refused whatever it is called. The price is
that `is_adult` needs `skip=`. Numbers named for a place, such as `shard`, pass, or two partitions would stop a publish.

Two holes remain. A column of an unknown name can still mark deletes by one constant, by other codes or by a date. A folder of Spark's
that lost a part together with its `.crc` file shows nothing, so only `expected_rows` catches it. In the other direction,
int8 vectors beside an innocent `score` now need `skip=`.

## Against real writers

The tests imitate the writers with pyarrow, so that they need no Java. To check the imitation, 300 rows were saved once in
20 ways by Spark, Dask, pandas, Polars, pyarrow and delta-rs: partitioned, bucketed, appended, with summaries, with limits on
a file's rows and with an empty partition. 18 published exactly, five of them once given `expected_rows`. The Delta table
was refused. So was pandas' `partition_cols` with a range index, which gives each part of 100 rows the whole range of
300 IDs. Ray, Databricks, Hudi, Iceberg and the S3 committers were not run: their layouts are only imitated.

## Cost

The publishing process's CPU seconds for 2,000,000 rows of 16 x float32, on 2 shards x 3 replicas. Both flows ran over one
build of the library at `-O1`, taking turns for five rounds on a busy machine. Each cell has the median and the range.

| Input | Python's own flow | The one flow |
|---|---|---|
| NumPy arrays | 0.41 (0.38 to 0.52) | 0.42 (0.40 to 0.53) |
| Parquet | 0.77 (0.69 to 0.78) | 0.74 (0.72 to 0.79) |
| Parquet with `.crc` files | 0.75 (0.72 to 0.81) | 0.92 (0.85 to 0.94) |
| Parquet with a title, and a text column of 4 values | 0.72 (0.67 to 0.79) | 0.87 (0.77 to 0.90) |

The flow costs nothing that shows. The last two rows pay for bytes that used to go unchecked: a CRC for each 512 bytes, and
the whole of the column of states. Reading that column as a dictionary was expected to help, and did not: 0.94 against
0.90 without, in a second run.

## Pooling

The manual advised `np.add.reduceat`, which gives an empty bag the next bag's first row, and `torch.segment_reduce`, whose
mean of an empty bag is NaN. It now gives two functions, and a test runs them from the page against `torch.nn.EmbeddingBag`.
