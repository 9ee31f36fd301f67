# Parquet columns were excused by their names and values

Found by a model tester that went through the known limits. Rows were served though `state` was "inactive", `valid_to` had passed, or `obsolete` was true in all.

Lists of words and samples of values decided which columns could mark deletes. No such list can be complete, so they are deleted: every column that is
not read needs `skip=`, and the refusal has the exact argument. The one exception is a folder such as `bucket=3` or `date=2027-01-07`, from a short
list of names, on which a miss is a refusal.

The cost is a `skip=` for titles and timestamps. An `is_deleted` that is false throughout used to be checked at each publish; once skipped, it is not.

Test: `test_a_column_that_is_not_read_must_be_skipped`.
