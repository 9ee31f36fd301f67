# A small delta's writes grow with the retained versions

**Open** for the witness record and the spare catalog, and [mended for the list of copies](list-of-copies.md) since this was written. It is pinned by `tests/bugs/test_delta_writes.py`. `experiments/delta-writes/count.py` traces one node, which is a witness, through six deltas of four rows in every table. These are its writes for each delta, in KB, from one run each.

| Tables | Pins | Rows | List of copies | Witness record | Catalog and its log |
|---|---|---|---|---|---|
| 40 | 0 | 6 | 94 | 68 | 15 |
| 40 | 25 | 6 | 2,182 | 568 | 86 |
| 600 | 25 | 96 | 33,248 | 7,301 | 575 |

**Cause.** The list of copies is written whole at each seal, drop and compaction. It spells out every layer of every table of every copy. Pins also keep layers from being merged, so it grows with their square.
A witness writes the whole catalog at each save, which grows in proportion. Only nine nodes are witnesses. The rows and the stored catalog are not the problem.

None of these was built, so their effects are reasoned, not measured.

| Option | Effect | Against it |
|---|---|---|
| Write each layer once in the list, as a tree | Takes away the square, which is most of the bytes above | Still grows with the versions. A new format. |
| A file for each copy | A seal writes one record | A compaction changes many records, and now commits them with one rename. A record still grows with its chain. |
| A snapshot and a log of patches, as the catalog has, for the list and the witness | Grows about as slowly as the catalog's column | Each becomes two files, so the rules for a lost, old or unreadable file need new cases. |

The last is the only one that covers both files. They are the two on which durability and the order of versions rest, so it needs the simulation's disk faults extended to it first.
Until then, pin few versions of a model that has hundreds of tables and frequent deltas.
