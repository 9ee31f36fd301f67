# A long revocation list got every full node killed

**Found by** a model tester. Three nodes held 198 MiB in cgroups of 256 MiB. A list of 60,000 entries, 4 MB long, was appended to `tls_ca`, and all were killed within seconds. 0.1.0 was too.

**Cause.** OpenSSL decoded the whole list, at about 1 KB an entry. The set of serial numbers was allocated in between, so little came back, and nothing asked for room.

**Fix.** OpenSSL decodes one entry at a time, and a sorted checksum of each is kept. The same nodes now peak 11 MiB higher, and return to their size.
A running server first asks for three times the file's size, and keeps its old files, with a warning in `status`, until it has that. A file below a 384th of its memory is always taken.

**Cost.** A sound certificate is taken for revoked with a chance of one in 2^64 for each entry. Damage to a list's algorithms, dates or extensions, which were never used, is no longer noticed.

**Tests.** `SecurityTest.ALongListTakesLittleMemory…` and `AFullServerTakesAShortListAtOnce…`. 150,000 damaged lists were also compared with OpenSSL's reading under AddressSanitizer, and no entry was missed.
