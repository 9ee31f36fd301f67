# A full heap during the first connect can crash the host (open)

Found by a model tester of unproven leads. If `malloc` starts to fail while OpenSSL first sets itself up, the host can crash, or every later connect
fails. The library only probes for 4 MiB beforehand. Later connects survive any shortage.

No fix has been tried. OpenSSL belongs to the host, so its allocator is not the library's to replace. Setting it up when the library is loaded is the
next thing to try.

**A regression on the way.** A rerun of the outside check showed later connects aborting too, in 29 of 200 shortages. A new helper for starting threads moved a
promise into the thread's task. If the thread could not start, the promise was broken while its future lived, and libstdc++ allocates for that inside a
destructor. The promise now outlives the future, there and where certificates are read. `test_a_later_connect_survives_a_shortage_at_any_point` shows it.

**Test.** `tests/bugs/test_heap_full_during_connect.py` also has the first connect, which is expected to fail.
