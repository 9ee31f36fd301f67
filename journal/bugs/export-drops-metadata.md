# An export lost its version's metadata

Found by a model tester of the operator's tools. Only the tables were written, so a restored model no longer named its dense weights. The metadata is now in
`sheaf-metadata.json`, under the checksums, and goes with a publish of the whole folder. With `--table` it is printed as passed over, since it describes all the tables.

Test: `test_an_export_keeps_its_metadata_and_is_restored_only_whole`.
