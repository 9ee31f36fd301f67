# A full heap during the first connect crashed the host (open if it has used OpenSSL)

Found by a model tester of unproven leads. If `malloc` starts to fail while OpenSSL first sets itself up, the host can crash, or every later connect
fails. The library only probes for 4 MiB beforehand. Later connects survive any shortage.

| Option | Outcome |
|---|---|
| Set OpenSSL up as the library loads | Tried later: see below. It would come before the host's own allocator, configuration and flags, in every host. |
| Replace OpenSSL's allocator for good | Not built. OpenSSL would then accept a later allocator of the host's, and free our memory with it. |
| Lend it the reserve until the first handshake has ended | Built. |

If OpenSSL has not allocated yet, and has its own allocator, the first connect installs one that calls `malloc` and then turns to the reserve. After the first handshake, [or a failed connect](host-allocator-after-failed-connect.md), OpenSSL gets its own back. Only if it has drawn on the reserve
does ours stay, to free that memory. The outside check's 200 shortages in a first connect now all end with the row.

**What remains.** A host that has used OpenSSL before, as most Python programs have, has fixed its allocator, and the rest of the set-up is as exposed as before. `sheaf-bundled` has an OpenSSL of its own. A host that sets an allocator during the first connect is no longer refused.

**A second attempt,** in `experiments/openssl-set-up`, swept 400 shortages through the first connect of such a host, with OpenSSL 3.0.

| OpenSSL is | Crashes | Can never connect |
|---|---|---|
| As the host left it | 5 | 128 |
| Initialised as the library loads | 0 | 49 |
| The same, and a TLS context is made | 0 | 9 |
| `sheaf-bundled`'s own | 0 | 0 |

Loading early only moves the crash to the load, and leaves algorithms that OpenSSL marks as absent for good. Only a private OpenSSL closes it, and as the default that would cut every host off from the system's security updates. So it stays open.

**A regression on the way.** A rerun of the outside check showed later connects aborting too, in 29 of 200 shortages. A new helper for starting threads moved a
promise into the thread's task. If the thread could not start, the promise was broken while its future lived, and libstdc++ allocates for that inside a
destructor. The promise now outlives the future, there and where certificates are read. `test_a_later_connect_survives_a_shortage_at_any_point` shows it.

**Test.** `tests/bugs/test_heap_full_during_connect.py` also has the first connect, and the host that has used OpenSSL, which is expected to fail unless it links `sheaf-bundled`.
