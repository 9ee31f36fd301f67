# A partial copy of an export was restored

Found by a model tester of the operator's tools. A copy that ended before the last table and `SHA256SUMS` looked like any folder, and restored without that table.

A marker file could be left behind as easily as the list. So each array's header now has a pattern of blanks in its padding, and a file with that
mark must be in a list of checksums. A comment in the header would be easier to see, but earlier releases would refuse it. `--skip SHA256SUMS` takes what is there.

Exports of earlier releases have no mark, so their partial copies still pass: what is left is a valid folder of fewer tables, and
`test_a_partial_copy_of_an_earlier_releases_export_is_refused` is expected to fail. Test: `test_an_export_keeps_its_metadata_and_is_restored_only_whole`.
