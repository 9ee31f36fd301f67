# A full heap during any connect could abort the host

**Found by** CI, where `test_a_later_connect_survives_a_shortage_at_any_point` failed once, and then by a model tester, who saw "failed to register TLS destructor" in 6 of 3,784 hosts.

**Cause.** glibc allocates to record a `thread_local`'s destructor, and aborts if it cannot. The library had two such objects, the pool of buffers and the row finder. An earlier fix
wrapped `__cxa_thread_atexit` and probed the heap first. That was a wrong guess: the heap can fill between the probe and glibc's allocation.

**Fix.** `PerThread<T>()` keeps the object in plain thread-local bytes, and destroys it through a `pthread_key`, whose failure is only an error code. The wrapper is gone. Letting each loop own
the objects was not enough, since a host's threads free buffers too. It costs two keys in each library.

**Test.** `test_no_library_has_a_thread_local_with_a_destructor` reads the symbols of all four libraries, so it needs no lucky moment, and catches the next such object.
