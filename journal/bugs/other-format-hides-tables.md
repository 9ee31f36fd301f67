# `model.pt` was taken for a copy of the safetensors

Found by a model tester of unproven promises. Beside any `model*.safetensors`, `model.pt` was "not data", though it held the IDs and another table. That excuse is deleted: it is an unread file like any other.

The cause, the rule and its cost are in [bug-ids-in-settings.md](ids-in-settings.md). Test: "IDs in the model's other format" in `test_trainer_outputs.py`.
