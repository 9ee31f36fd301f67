# A model can be dropped while it is exported (open)

**Found by** a model tester. `drop-model` needs no `--force`, and the export fails with `not_found`.

**Cause.** Nodes count only lookups as reads, and keep nothing about a scan between its chunks.

**Not fixed.** Counting each chunk as a read would also refuse the drop for a minute after an export has ended, which breaks scripts that back a model up and then drop it. Telling the two apart needs an export to announce its end.

**Test.** `test_a_model_is_not_dropped_while_it_is_exported`, which is expected to fail.
