# An export that lost a table and its checksums was restored

**Found by** a model tester. With the last table's folder gone, and its lines of `SHA256SUMS` too, the rest was published without a word.

**Cause.** A list that is cut at the end of a line is a valid list, and only a file that it left out showed the cut.

**Fix.** The list's second line is a comment with the number of its files. `--skip SHA256SUMS:rest` takes fewer. Exports of earlier releases have no count, and still pass.

**Test.** `test_an_export_that_lost_a_table_with_its_checksums_is_refused`. **Cost.** Whoever removes a table and its lines on purpose needs that flag.
