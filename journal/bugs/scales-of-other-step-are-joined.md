# Scales of another step were joined to a table's codes

**Found by** a model tester. `weights.safetensors` and `qparams.safetensors` noted the steps 200 and 100, and made one table.

**Cause.** Notes were compared only among files with one stem.

**Fix.** They are also compared among all the files that a table is read from.

**Test.** `test_one_tables_files_must_be_of_one_step_whatever_their_names`.
