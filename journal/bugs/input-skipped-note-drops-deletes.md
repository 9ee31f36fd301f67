# The advised flag for a note also dropped the tensor of that name

Found by a model tester of the input formats. A delta's parts had a tensor `deleted` and a note `deleted`. The refusal advised `--skip deleted`, and the publish then lost its deletes.

Notes and tensors shared their names. A refusal now advises `KEY:note`, which no tensor or file answers to. The plain key still skips both. PATH's own name no longer counts as something that a pattern could hide.

Tests: "a note that is named like a tensor" and "a value that is named like PATH" in `test_trainer_outputs.py`.
