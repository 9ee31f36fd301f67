# A rerun that wrote the very bytes of a refused save stayed refused

**Found by** a model tester of recent fixes.

**Cause.** It was taken for [a copy of that save](sealing-a-copy-mends-mixed-save.md), which must be refused.

**Fix.** We were wrong to call them alike: a copy that loses the files' times loses the list's too. So the list records its own.

**Test.** `a_rerun_with_the_bytes_of_a_refused_save` in `test_saves.py`. `SealTest.SealingACopyMendsNoMixedSave` has the copy.
