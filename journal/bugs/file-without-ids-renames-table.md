# A file that lost its IDs became another table

**Found by** a model tester. `user.safetensors` with only `weight` made a table `weight`, and `user` kept yesterday's rows.

**Cause.** A table was named after its file only if that had a list of IDs.

**Fix.** It is so named in either case, unless `--table` chooses the tensor by name.

**Test.** `test_a_file_is_its_table_with_or_without_ids`.

Doing that for `embeddings` too would have been the same bug in reverse, since a served table may well have that name. A lone `embeddings` is refused until `--table` chooses.
