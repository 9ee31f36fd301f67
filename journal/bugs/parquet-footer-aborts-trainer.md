# A flipped bit in a Parquet footer aborted the trainer

**Found by** a model tester who flipped single bits.

**Cause.** To compare parts with a `_metadata`, Sheaf asked pyarrow for each column's sizes and statistics. pyarrow 24 lets a C++ exception escape from `RowGroupMetaData.column`, which ends the process. A damaged column name or page header also raised a bare `UnicodeDecodeError` or `StopIteration`.

**Fix.** `_parquet_footer.py` decodes those few fields itself, and only if there is a `_metadata`. The other errors name the file. A part must also have the rows that its footer counts: one whose count had become 0 was passed over as empty.

| Other option | Why not |
|---|---|
| Ask pyarrow only if there is a `_metadata` | Such folders would still abort. |
| First read a row of each group, where pyarrow catches the exception | A `_metadata` has no rows to read. |
| Ask in a child process | An embedded Python may have no program to start. |

**Cost.** With a `_metadata`, about 20 to 100 µs for each column of each row group, there and again in the part.

**Tests.** `test_a_damaged_column_in_a_footer_does_not_end_the_process`, `test_a_part_whose_count_is_damaged_is_not_taken_as_empty`.
