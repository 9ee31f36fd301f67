# A pattern for columns switched off a Parquet folder's records

**Found by** a model tester of the inputs. [One account](input-pattern-silences-records.md) has the cause, the fix and the test.
