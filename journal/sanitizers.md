# Running whole clusters under the sanitizers

**Problem.** The end-to-end tests start the real `sheaf` program, which links Debian's gRPC. Under ThreadSanitizer
five of 23 test programs failed with hundreds of reports. gRPC is not instrumented, so the sanitizer sees its calls
to `malloc`, `memcpy` and `close`, but not the locks between them.

**Options.**

- *Suppress by name* (`race:grpc_core`). This was the first plan, and the reports ruled it out: uninstrumented frames
  are missing from the stacks, so the most frequent callers were `std::string::_M_construct`, `CRYPTO_zalloc` and
  nameless addresses in libssl.
- *`ignore_interceptors_accesses=1`.* It would also hide every `memcpy` of ours, which is how rows move. Not tried.
- *Run only against the fake etcd.* The controller's threads and the real processes would go unchecked.
- *Ignore by thread* (chosen). In the TSan build the linker wraps `pthread_create`, which gRPC's static archives call
  and `std::thread` does not, and those threads are ignored. The etcd client's one function that calls gRPC is ignored
  too. The reports from gRPC went to zero. The price is that the gRPC service's handler is not checked by TSan.

Five reports remained, all from a certificate check inside OpenSSL, in `ASN1_STRING_cmp`. We read them as a lazily
filled cache behind atomics that TSan cannot see, and suppress libcrypto by name.

**A test's verdict is not enough.** A cluster is built to survive the death of a node, so a test can pass while
AddressSanitizer kills one. `scripts/sanitized.sh` sends every process's reports to one folder and fails if any is there.

**The first ASan run found a real fault** in a macro used everywhere: `SHEAF_TRY(Call().status())` bound a reference
into a temporary that was already gone. `Result::status()` now returns a copy when called on a temporary, which
removes the whole kind.

**A leak that was a crash.** One ASan run in eight, on a loaded machine, reported two blocks of 904 bytes from OpenSSL, with
no caller. That is the size of a thread's error queue, so we suspected OpenSSL's exit handler of running under gRPC's
threads. Stopping healthy controllers some thousands of times showed nothing. Stopping them just after etcd members had been
killed or paused, so that gRPC was still dialling, gave 8 crashes in 720 exits: its resolver thread was reading a key with
tables that the handler had freed. (Each exit was drawn out by 60 ms.) With `OPENSSL_INIT_NO_ATEXIT` there were none in 1,440.
The leak itself was never seen again, before or after. Reports now name the command line.

**Tests at `-O0` under ASan** were tried, to shorten CI. Side by side, once, the build fell from 126 s to 100 s and the
tests rose from 64 s to 88 s, so they stay at `-O1`.
