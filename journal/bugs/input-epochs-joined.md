# Each epoch's copy of a table was taken for a part

Found by a model tester of the clients and connectors. `epoch_0.npz` to `epoch_2.npz` in a table's folder became one table of three times the rows. A lone file's number was held to the word before it, but among several any number was a part's.

Now several files without IDs are refused if their numbers are steps, epochs or dates. With IDs they are still joined, since two rows for one ID fail the publish.

**What remains.** Copies or column halves that are put into a table's folder under the names of parts, with tensors not called `weight`, are joined by row, as that layout says.

Test: "a file for each epoch" in `test_trainer_outputs.py`.
