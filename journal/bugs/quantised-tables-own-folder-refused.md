# A quantised table's own folder was refused

**Found by** a model tester. `--table user export/user` found only a table `vectors`, and the advice led to numbered rows.

**Cause.** No folder with a safetensors file counted as one table's.

**Fix.** One that is named for its role, as `vectors.safetensors` is, no longer stands in the way. Exported vectors without their IDs are now refused under any list.

**Test.** `test_an_exported_packed_table_is_read_from_its_own_folder_but_not_without_its_ids`.
