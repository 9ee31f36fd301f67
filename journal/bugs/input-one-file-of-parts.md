# One part's file was published as the whole table

**Found by** a model tester. With `part-1-of-2/vectors.npy` or `vectors-1.npy` as the path, its rows were served under the first part's IDs.

**Cause.** Only the last step of the path was judged, and only by a total in it.

**Fix.** The file's folder is judged too, and a numbered `vectors` file is refused if a fellow lies beside it. Refusing every number above 0 was rejected: the user has named that very file, and nothing else says that it is a part.

**Tests.** "a file in one part's folder" and "one of two files with no total", in `tests/interfaces/test_trainer_outputs.py`.
