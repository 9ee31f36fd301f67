# The marks in a seal of `50b1e735` are ignored

**Found by** a model tester of recent fixes. A seal now notes kept files in another form.

**Not fixed.** No release wrote the earlier form. Such a seal means what one of `cb1553f8` does.
