# A certificate file that hung stopped its process

Known from a model's reading of the code. [slow-fork-ruins-child](slow-fork-ruins-child.md) and
[security-encrypted-key-prompts](security-encrypted-key-prompts.md) share its cause.

**How it showed.** With `ca.pem` replaced by a named pipe, as a stand-in for a hung network file system, every server stopped its heartbeats and accepted no
connection.

**Cause.** Whichever event loop next made a call read the three files, once a second, and OpenSSL read two of them again by path. So anything that could
block a read blocked the loop.

**Fix.** The files are read once, as text, on a thread of their own, and OpenSSL gets only memory. The loop waits at most 20 ms for that thread, and
otherwise takes the text at a later call. After 5 s the hang is reported as a trouble, which `status` shows. Reading once also means that the checksum
which detects a renewal is of the very bytes that were loaded.

Parsing on the reading thread was rejected: a detached thread inside OpenSSL is unsafe when the host exits or forks.

**Cost.** A process starts one short-lived thread a second while it makes calls.

**Test.** `SecurityTest.AReadThatHangsStopsNobodyAndIsReported`, which never returns without the fix.
