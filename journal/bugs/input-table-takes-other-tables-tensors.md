# One table's tensors were applied to another

Found by a model tester of the clients and connectors. With a skipped `loss.npy` in PATH, `--table user` patched `user` with `item.weight`, and deleted `item.deleted` from it.

Any `.npy` made PATH one table's own folder, even a skipped one, and there a tensor's role counted but not its name. A skipped file now decides nothing. And in a table's folder, a list of IDs or deletes that
names a table must name that one, its folder, or its vectors.

Tests: the two cases of "another table's" delta and deletes, and "a skipped array beside named tensors", in `test_trainer_outputs.py`.
