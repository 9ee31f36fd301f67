# A table's own deletes were taken for another table's

Found by a model tester of the rules on input. With `--delta --table user`, a `user.deleted` in a `.pt` file that was not read was passed over, because that file also
had a `user.weight` to own it. The deleted rows stayed served.

Deletes that bear the chosen table's name now stop a delta until they are moved or skipped.

Test: "deletes in the trainer's own copy" in `test_trainer_outputs.py`.
