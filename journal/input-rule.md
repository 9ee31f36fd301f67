# Read everything, or refuse it

2027-01-07. This replaces the choice in [reading-trainer-files.md](reading-trainer-files.md). Its rules for settings, tokenizers
and `--table` were replaced in turn by [bug-ids-in-settings.md](bugs/ids-in-settings.md).

## The problem

The readers skipped a file unless a word of its name was on a list of suspects. That list had already been lengthened
once. Checks from outside still published rows under other IDs, with exit code 0, beside `songIds.csv`, `uids.txt`,
`user2idx.json` and `mapping.pkl`, and dropped the deletes in `deleted.txt`. `verify` agreed, since it read the files in
the same way. Python had a second flow, with a third set of habits.

A longer list cannot work: a miss is silent, and trainers choose the names.

## The choice

The list is turned round. A short one says what cannot be data (`src/input/not_data.cc`), and a miss is a refusal that
names the file. `--skip` is the way on. Files, arrays and Parquet are row sources in one `Input`, so publishing, the dry
run and `verify` cannot drift apart.

Only the checksum below was measured. The options that lost were reasoned about, not built.

**Settings are judged by content as well as by name.** Refusing all JSON would stop every Transformers folder at
`config.json`. Passing it would pass `vocab.json`. Content alone cannot tell `{"layers": [512, 256]}` from
`{"gone": [7, 8]}`. So a short list passes only in a file named like settings, and a list of 64 or a map from integers
never does. That left a hole, reproduced in JSON, YAML and TOML: `{"users": [7, 90, 4]}` beside three rows. Refusing every
short list would stop most `config.json` files. But a list can only be a table's IDs if it is about as long as the table or
one of its parts, so it is now held against them (`short_lists.cc`). Deletes can have any length, so a delta refuses every
list of integers whose key does not say that it is sizes. That rule is not applied to a Parquet folder's settings.

**`--table` excuses only what cannot belong to a chosen table.** For a float table with its own IDs, outside a delta, that
is all but its scales. For one without IDs, it is only what a header shows to be no list of IDs, or what is named after
another table. A file published by itself is held to the same test against its neighbours, since `embeddings.npy` often
lies beside its map.

**A tokenizer of text is not data.** At first its files needed `--skip`, which stopped an ordinary Transformers folder that
used to publish. Names alone would not do, since recommenders also save item IDs as a tokenizer's tokens. So the files
pass only beside a checkpoint and `tokenizer_config.json`, and only if under a quarter of the tokens contain a digit. That
share is a guess. The holes that remain: string IDs without digits saved as tokens, and SentencePiece models, which are not read.

**Equal pieces without IDs are refused.** Two files with a [100, 8] tensor of one name are 200 rows, or 16 columns, or two
copies. Split into k groups of columns, a tensor has each row count in a multiple of k pieces, so other counts prove a
split by row. This stops even splits by row that used to publish. They must now say so, by the name `.vectors`.

**A rank's offsets are refused, not obeyed.** The header of `torch.distributed.checkpoint` gives where a piece starts, but
neither the whole shape nor the number of ranks. Obeying it would publish a table that lacks its last piece.

**Open files are found with a read lease.** Size and time show nothing while a writer that has mapped the file is
computing. Scanning `/proc` misses other containers, and waiting for quiet has no safe length. The kernel refuses a lease
while anyone has the file open or mapped for writing. It tells only the owner and root, and knows nothing of other
machines, or of a writer that was killed halfway. Every file and listing is checked again after the last row.

**The CRC of a `.npz` is summed as the rows stream past,** with zlib. A pass beforehand would read the file twice; now
only column-major arrays are. For 2,000,000 rows of 64 B with IDs, the publisher's user CPU time was 0.17 s from `.npy`
(0.14 to 0.25) and 0.25 s from `.npz` (0.20 to 0.26): medians of five alternating runs at -O1, on a busy machine.

## What I got wrong

I first looked for words such as "scale" and "id" in a tensor's whole name. A test whose table happened to have "scales" in
its name was refused for its optimizer's state, and every table called `user_id` would have been too. The table's own
words are now taken out first.

Checksums in separate files were at first passed over, so a damaged file was published beside the proof of its damage, and a
table that had lost `ids.npy` was numbered from 0. They are now checked in a pass of their own (`recorded_sums.cc`): a digest
needs the bytes in file order, which parts, tensors and Parquet's columns are not read in. Only input that has checksums pays,
and the cost was not measured. A list did not have to name every file, [which hid a cut](bugs/input-list-cut-at-a-line.md).
