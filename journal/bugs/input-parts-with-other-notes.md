# Parts whose headers named different runs were joined

Found by a model that looked for evidence behind the known issues. A mixture of two saves that was copied without its times still has each safetensors file's notes, such as `step` or `run`. Only
the first file's were kept. Now the files of one series, or of one table's folder, must agree in each note that they share, unless `--skip` names it. No key is guessed to be harmless, so `rank` needs the flag.

Parquet's footers are not held to this, since some writers put the time or the task into each part's. Scalars that parts save beside their tables are not compared either: they are tensors or Python values that are
never read, and `--table` has passed over them. That is evidence still unused.

Tests: "files whose notes differ" and its neighbours in `test_trainer_outputs.py`.
