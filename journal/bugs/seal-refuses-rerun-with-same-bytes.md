# A rerun that writes the very bytes of a refused save stays refused (open)

**Found by** a model tester of recent fixes.

**Cause.** It leaves the same folder as [a copy of that save](sealing-a-copy-mends-mixed-save.md), which must be refused. `--as-is` gets past it.

**Test.** `test_a_rerun_with_the_bytes_of_a_refused_save_is_published` is expected to fail. `SealTest.SealingACopyMendsNoMixedSave` has the other run of the pair.
