# A list of scalar tensors was passed over

Found by a model tester of the input formats. `list(ids)` in a checkpoint is many tensors of one integer, and each looked like a counter. Now no integer is excused. Attributes of a parameter, which were dropped unseen, are judged too.

The cause, the rule and its cost are in [bug-ids-in-settings.md](ids-in-settings.md). Test: "IDs as scalar tensors", "deletes as scalar tensors", "IDs as a tensor's attribute" in `test_trainer_outputs.py`.
