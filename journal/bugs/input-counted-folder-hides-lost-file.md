# Inside counted folders, the files' own totals were ignored

**Found by** a model tester who attacked [the fix that caused it](input-deletes-in-one-parts-folder.md). Two folders "of 2" held two files "of 4".

**Cause.** That fix guessed that a folder's total makes its files' redundant.

**Fix.** That is so only if number and total are the same. **Test.** "another total inside counted folders", in `tests/interfaces/test_trainer_outputs.py`.
