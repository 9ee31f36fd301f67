# A tied name was taken for a description

Found by a model tester of the input formats. A note whose key had the word "table", "model" or "name" was dropped, so `viewed_table` kept
the previous day's rows. The list of words is deleted: every note that names a stored tensor is [a tie](input-tied-slice.md).

Test: "a tied name that describes a table" in `test_trainer_outputs.py`.
