# Ctrl-C during a Python commit raised the wrong exception

**Found by** a model tester, as an `AttributeError` about `add_note`. Ctrl-C during a commit gave `RuntimeError: std::bad_cast`, with no word of the outcome.

**Cause.** The first guess was a Python without `add_note`, but the package needs 3.11, which has it. In 3.11 an exception that is raised from C has no instance until it is normalized, so the note had nothing to go on.

**Fix.** The exception is normalized first.

**Test.** `test_ctrl_c_during_a_commit_raises_keyboard_interrupt`.
