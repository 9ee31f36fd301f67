# A full heap during the first connect can crash the host (open)

Found by a model tester of unproven leads. If `malloc` starts to fail while OpenSSL first sets itself up, the host can crash, or every later connect
fails. The library only probes for 4 MiB beforehand. Later connects survive any shortage.

No fix has been tried. OpenSSL belongs to the host, so its allocator is not the library's to replace. Setting it up when the library is loaded is the
next thing to try.

**Test.** `tests/bugs/test_heap_full_during_connect.py` is expected to fail.
