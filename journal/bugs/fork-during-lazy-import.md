# Workers that were forked during a first publish hung

**Found by** a model tester of the clients. One thread began the process's first publish while another forked. Each child's lookup then waited for ever.

**Cause.** NumPy imports `numpy.ma` at its first use, which our check for masked values made inside the call. The child inherited that module's lock without its thread.
pyarrow, `ml_dtypes` and PyTorch are imported late too.

**Fix.** `numpy.ma` is imported with the package. The others are optional and slow, so they are imported under a lock that `fork()` waits for. Its handler must run before
that of `logging`, whose lock those imports need. pyarrow [puts off more](fork-during-pyarrow-import.md).

**Test.** `test_a_child_inherits_no_unfinished_import`.
