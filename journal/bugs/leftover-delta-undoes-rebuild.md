# A leftover delta passed through a draft, or with a base

**Found by** a model tester of recent fixes. A save wrote only dense weights, and its folder's old delta undid a rebuild.

**Cause.** [The catalog's memory](leftover-delta-sent-again.md) had replaced a guard in the seal. But drafts do not use it, and `--base`, which careful jobs always give, turned it off.

**Fix.** [A part is judged by its seal](draft-delta-keeps-leftover-rank.md). The flag is `--skip '*:time'`, as for other leftovers.

**Later.** [A delta's time is compared with its table's](sent-delta-is-forgotten.md), in a draft too.

**Test.** The deltas in `test_saves.py`, and `test_a_delta_that_a_reused_folder_kept_undoes_no_rebuild`.
