# Dates and versions were taken for ranks

**Found by** a model tester, with `rank_2027-01-08` beside `rank_2026-12-31`. Sound input and exports were refused as only one part, and `model_64` with `model_128` as having a gap.

**Cause.** [The search for another rank](input-one-ranks-safetensors.md) took any neighbouring numbers for a series, and [the rule on `model-N`](input-lost-middle-model-file.md) any numbers at all.

**Fix.** A number of 2000 or more is a rank only beside a 0, which covers dates and hours without parsing them. A number with a unit, as in `rank_7d`, is none. Digits that follow after a dot must be the same throughout a series. Exports are exempt. Files `model-N` are a series only if one has a number below 3.

**Cost.** `rank2027` beside only `rank2026` passes, as does `rank1.1` beside `rank0.0`, and a model whose files start at `model-3`. Each has an expected failure.

**Tests.** "one of several models like ..." and `test_an_export_is_whole_wherever_it_lies`, in `tests/interfaces/test_trainer_outputs.py`.
