# A whole series of files in counted folders was refused

**Found by** a model tester who attacked [the fix that caused it](input-counted-folder-hides-lost-file.md), with files numbered in another order than their folders.

**Cause.** It decided file by file, and so left out the one whose number happened to be its folder's.

**Fix.** If any differs, all count. **Test.** "counted files in other ranks' folders", in `tests/interfaces/test_trainer_outputs.py`.
