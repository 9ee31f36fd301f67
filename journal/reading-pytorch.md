# Reading PyTorch's checkpoints without running them

2027-01-07

## The problem

`torch.save` and `torch.distributed.checkpoint` are what trainers write, and both were refused because they hold pickles.
Users had to load a whole model to save it again, and only `.metadata` says where a sharded table's pieces belong.

## The choice

A pickle is a program for a stack machine, but only its imports and calls do harm. `pickle.cc` runs the stack and records
those as inert values. The readers then look for the few shapes that mean "a tensor in this storage". There is no list of
allowed classes to get wrong, and an unknown class costs nothing unless it could matter to a table. The other options were
not built: a restricted unpickler in Python would leave the command without the format, and libtorch is far larger than Sheaf.

**Whatever is not a tensor is judged like a tensor that was not chosen.** Checkpoints often carry their ID map as a Python
dict. So a list or map counts as a list of integers of its length, and an object that cannot be looked into could be anything.
My first rule took each container's own length, and passed IDs that were split into eight lists. It now adds up what is inside.

**Pieces must tile their tensor.** Equal areas would pass a hole beside an overlap. Instead each piece counts +1 and -1 at its
corners, and these must cancel to the whole's. A piece's own archive is opened only when its rows are read, since a model can
have thousands that nobody chose. So a dry run finds a missing or short file, but not a wrong piece.

**Views share a checksum.** TorchRec keeps many tables in one storage, and the CRC covers all of it. The first table that is read
sums the whole, and the others trust that.

**Beside an export, a PyTorch file is still not read.** Otherwise `--table user` on a folder with both `user/` and `checkpoint.pt`,
which used to publish, would have two tables of that name.

## Cost

For 2,000,000 rows of 256 B, the command took 1.3 s of CPU from `.npy`, 1.5 s from `torch.save` and 1.6 s from a distributed
checkpoint of one rank. These are medians of three runs on a busy machine, as in [diff-and-export.md](diff-and-export.md#cost).

## What is left

PyTorch overwrites a checkpoint's folder in place, and writes `.metadata` last. If it dies halfway, the old `.metadata` fits a
mixture of old and new pieces, each with a good CRC. File times would show it, but copying loses their order, so they are not used.
The test files come from PyTorch 2.10 on four ranks. TorchRec was not available: its layouts are imitated with `ShardedTensor`.
