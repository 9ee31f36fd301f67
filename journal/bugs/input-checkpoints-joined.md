# Numbered checkpoints were joined into one table

A model tester's lead. `checkpoint-0.npz` and `checkpoint-1.npz`, without IDs and under a `_SUCCESS`, became one table of twice the rows.

[The rule for epochs](input-epochs-joined.md) knew no such word. It also let any other digit in the name vouch for the last number, as in `word2vec-epoch=1` or `rank0-step-1`. Now the word before the last number
counts by itself, and `checkpoint`, `ckpt`, `chkpt`, `snapshot`, `save` and `backup` are among the words. A lone `checkpoint-1` may still be one rank's file, so it stays refused.

**Cost.** Ranks that write `checkpoint-N` without IDs must say `rank` or a total.

**What remains.** `model-0.npz` and `model-1.npz` are parts, as the manual says.

Test: `VersionFolderTest.ATableHasOneSeriesOfParts`.
