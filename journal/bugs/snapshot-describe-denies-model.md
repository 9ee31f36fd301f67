# A snapshot's `Describe()` still denied a model on nobody's word

**Found by** a model tester who attacked [the fix for versions](snapshot-describe-denies-version.md), which looked at one of the two codes of denial. It now looks at both.

**Test.** `tests/interfaces/test_snapshot_of_new_model.py`.
