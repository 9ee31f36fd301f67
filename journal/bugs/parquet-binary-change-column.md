# A column of changes was passed over as bytes

Found by a model tester of unproven promises. Only text was searched for "delete". No values are searched now: see [bug-parquet-other-delete-marks.md](parquet-other-delete-marks.md), which has the test.
