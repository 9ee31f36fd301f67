# Two exports were joined into one table

Found by a model tester of the input formats. `vectors-N-of-2.npy` beside `part-N-of-3/` gave a table of both, since each series of names was checked
only by itself. All the parts of a table must now also be one complete series. So files of deletes need the same total as the vectors.

Test: `ATableHasOneSeriesOfParts`.
