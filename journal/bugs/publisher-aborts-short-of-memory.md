# A publish aborted a trainer that was short of memory

**Found by** a model tester of unproven suspicions. With 11 to 39 MiB of address space left, `sheaf.publish` ended its process.

**Cause.** Messages are packed on the upload threads, where nothing caught `std::bad_alloc`. A publish of arrays also bypassed the guard
that turns a shortage into an error.

**Fix.** A message that cannot be packed fails the part with `no_space`, and the draft is discarded. Every way of publishing is guarded, and
only a shortage during the commit is an unknown outcome.

With this fix alone, 2 of 20 trials still ended in SIGSEGV; the tester had seen such crashes inside OpenSSL on a new thread. They did not
recur in 210 trials after the keyring stopped reading its files on the event loops, so their exact cause was not found.

The new test then failed once with "cannot allocate memory for thread-local data": a thread's stack had just fitted, and the C library
aborts if the thread's first use of a loaded library's thread-local data does not. `StartThread` now sets 2 MiB aside for that, and waits
until the thread has used it.

**Test.** `test_a_trainer_that_is_short_of_memory_gets_an_exception`.

**Cost.** None.
