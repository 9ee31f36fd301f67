# Ctrl-C did not end describe()

**Found by** a model tester. With the nodes down, Python heeded it after 3.4 s. The error also hid why the call's own lookup had failed.

**Cause.** [Earlier fixes](describe-falls-back-on-router-that-is-behind.md) made `Describe()` wait, and gave it no way to be interrupted.

**Fix.** Python and `verify` call `DescribeUnless`, which polls a hook and cancels the lookup. The error ends with the lookup's message. Keeping `ClientOptions::interrupted` for this was simpler, but programs may free what it refers to once they have connected.

**Cost.** None. **Tests.** `test_a_signal_ends_the_wait` and `Paths.DescribeSaysWhyItsLookupFailed`.
