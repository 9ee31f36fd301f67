# The first rank's piece was published as the whole table

Found by a model tester of the clients and connectors. With its default arguments, PyTorch's `HuggingFaceStorageWriter` has every rank write the same file. If rank 0's stayed, half of the IDs were missing.

Offsets of zero were taken for a whole tensor. The index counts all ranks' bytes in `total_size`, so a file with PyTorch's sharding note now needs an index whose count is met. Other writers' totals are still not
compared, since they count in different ways.

At first a complex tensor was counted at one byte a value, so a whole file was refused. Its size now comes from its offsets.

**Cost.** Such a file cannot be published by itself, without its folder.

Tests: "the first rank's piece" and the next in `test_trainer_outputs.py`. "a distributed checkpoint of whole tensors" gained the index that PyTorch writes.
