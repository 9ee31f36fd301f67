# A table named `model.embedding_bags.tmp` could not be exported

**Found by** a model tester. `export` failed with "no file can hold a table with the name".

**Cause.** A folder of that name would look unfinished, so the table is written as named tensors. The reader took TorchRec's prefix off those, and the export's check of itself found a table `tmp`.

**Fix.** Tensors in a file with the export's mark keep their whole names.

**Cost.** An earlier release reads such a table as `tmp`.

**Test.** `tests/scenarios/test_export_names.py`.
