# Refusals that no flag could lift

Found by a model tester of the clients and connectors. Nothing wrong was served.

| Input | Cause | Now |
|---|---|---|
| A note such as `kafka_offset` in a safetensors header | The check of notes never saw `--skip`. | The refusal names the flag, and it works. |
| A loss module, one rank's tensor, or two values of one name, beside a state dict | Any such value failed the whole file. | It needs `--skip` by name. `--table` alone does not pass over it, since a pickled model could hold the chosen table. |
| A rank's own `model-1-of-2.safetensors`, in `draft write` | The rules for a whole version apply. | Still refused, and the manual says so. |

The last is no bug. Names count from 0 or from 1, so parts 0 and 1 could both send file 1, and equal rows may be written twice. The lost file would go unnoticed.

Tests: "a note that sounds like an offset" and the cases "a checkpoint with ..." in `test_trainer_outputs.py`.
