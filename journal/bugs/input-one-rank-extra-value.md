# A rank's rows were dropped if its file had one more value

Found by a model tester of the clients and connectors. Ranks wrote `user-N-of-4.npz` with `ids` and `vectors`, and rank 0 added `step`. `--table user` served the other three parts.

Whether a file is the table that it is named after was decided file by file, so rank 0's became two other tables. Now, if one file of a counted series is such a part, all must be. The refusal
names `--skip step`, which gives the right rows.

Tests: "a rank with one more value" and "a rank without its IDs" in `test_trainer_outputs.py`.
