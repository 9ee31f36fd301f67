# A lost `model-1.safetensors` between two others was not missed

**Found** as a gap in [the rule on numbered files in PATH](input-numbered-files-in-path.md), a model tester's find. The lost file's tables stayed old.

**Cause.** A bare number may be part of a table's name, as in `cat_2`, so none made a series.

**Fix.** Several files that are named only `model` and a number must count from 0 or 1 with no gap. Other stems are left alone, for that reason.

**Cost.** A whole output with such a gap needs `--skip NAME:count`. **Test.** "a lost middle file of a model", in `tests/interfaces/test_trainer_outputs.py`.
