# A table's folder inside one part was published as the whole table

**Found by** a model tester who attacked [the fix for one part's file](input-one-file-of-parts.md), which had covered only the first tester's two paths. So was `rank1` beside `rank0`.

**Fix.** A counted folder above a table is judged too, and so are the fellows of any name that says that it is a part. Folders further up are left alone: their names may be about anything.

**Cost.** One of several ranks' whole copies needs `--skip NAME:count`. **Tests.** "a table's folder in one part's" and the three after it, in `tests/interfaces/test_trainer_outputs.py`.
