# Sheaf seals its own TLS records

2027-01-10. Code: `src/net/{aead,tls_records,tls_stream,connection}`. Tools and losers: `experiments/sealed-records`.

## The problem

TLS is the default, and for quiet rankers it added 400 to 800 us to a request. [A profile](cold-calls.md) had shown why: OpenSSL copies each byte
twice on each side, allocates ten times a call, and walks 88 more pages of code, all of them cold. Tuning around it gave 2 to 5% a change.

We had [built records of our own once, and withdrawn them](transport.md#records-go-back-to-openssl-2027-01-07). They linked the cipher in, beyond the system's updates, and
called functions that its header does not declare. Neither is true now: the cipher is the system's shared library, through its documented manager.
The secrets still come from `SSL_CTX_set_keylog_callback`, which is documented, and is OpenSSL 3.0's only way. The price stays: about 300 lines of record code that no system update mends.

## The design

- **Sending** is one pass. The cipher reads header, payload and padding where they lie, and writes a pooled block that one `send` takes.
- **Receiving** is one `recv` into the thread's warm block, and one pass from there into the frame's final buffer. The checksum follows while that is in the cache.
  The two directions share one flag, so reading no longer takes the connection's mutex.
- **OpenSSL's state is freed** after the handshake. An idle connection's two ends hold 10.8 KB of heap, where they held 45.6; plain text holds 4.7 (`experiments/tls/exchange.cc`).
- **The gRPC door** uses the same records with TLS 1.3, so the provider that lent OpenSSL a quicker cipher is gone. It was not timed again.
- **A cork** gathered a connection's small frames for one system call. It was never timed or used, and is deleted: the new read path sends one frame to a peer in nearly every turn.

| Rule | How it is kept |
|---|---|
| No byte is used before its tag has passed. | The frame reader learns of bytes only from a record that has opened. One that fails is zeroed, and ends the connection. |
| No nonce repeats. | A key counts its records, cannot be copied, and is used under the connection's mutex. A partial write queues ciphertext, which is never sealed again. A forked child's copy refuses to seal. |
| Nor does OpenSSL use one. | It sends no ticket, reads no further than the handshake, and gives the secrets up once. |
| Key updates; records without data | After 2^23 records, or when the peer asks; at most 32 in a row |

[The protocol's page](../src/net/README.md#records) lists the four kinds of test. We also ran 0.2.0's rankers against these servers, and the reverse, with every answer checked.

## In the product

`kestrel` at 60 x 3 with all its rows, 90 quiet rankers and 9,000 requests/s, on 24 Zen 3 cores, which have no AVX-512. Old and new took turns three times, with probes of 2 s.
The old is `535e7abe`, and the new `5fcb2500`, which lacks the prefetching and plainer calls below. No answer was wrong. These are probes: no full run was made.

| | Probes: passed, failed, void | CPU a request, us: median (range) | Rankers' part | p50, ms | With the void ones too |
|---|---|---|---|---|---|
| OpenSSL's records | 2, 2, 14 | 2,170 (2,124 to 2,207) | 797 | 5.5 | 2,296 (to 2,382) |
| **Ours** | 11, 0, 7 | **1,667** (1,578 to 1,711) | 605 | 3.3 | 1,695 (to 1,990) |
| Plain text | 6, 0, 3 | 1,363 (1,304 to 1,431) | 472 | 2.9 | 1,381 (to 1,533) |

So TLS adds about 300 us there, where it added 800. Four of our void probes also missed the gate, as did all 14 of the old.

The same on Zen 5, with a quarter of the rows, decided nothing. The machine was overloaded by other work, and all six probes missed the gate or were void.
The old took 2,166, 1,874 and 2,208 us, and the new 2,111, 1,873 and 1,868. So for processors with AVX-512, the gain rests on the smaller benchmark below.
We did not get to run Zen 5 with AVX-512 hidden.

## Each change by itself

Nodes and rankers with nothing but `src/net` between them (`experiments/cold-calls`). A request is 11 calls and 293 KB. Variants ran side by side.
Figures are the change in us a request from our records, which took 1,057 on Zen 3 and 1,251 on Zen 5. Zen 3's are the median of three runs, and **under 10 is no finding**.
Zen 5's are from one run beside other work, in which nearly every variant beat the first by about 25, so only its large figures count.

| Variant, with its letters | Zen 3 | Zen 5 | Kept |
|---|---|---|---|
| No change | +1 | -11 | |
| OpenSSL's records | **+303** | **+238** | |
| Our records with OpenSSL's cipher | +111 | | Only without intel-ipsec-mb |
| Plain text | -261 | -210 | |
| Prefetch the connection (x); and its records' state (xy) | -15; -21 | -39 | Yes |
| `recv` and `send`, where no time stamp or gathering is needed (r) | -17 | -26 | Yes |
| Prefetch the pool's next block (q) | -10 | | Yes |
| Those together, with b | **-32** | | |
| No prefetch of the key before the read (n) | +5 | -34 | It stays, as part of xy |
| Copy the pieces together, then seal in one call (c) | +22 | -27 | No |
| Seal in the payload's own memory, and gather on sending (p) | -6 | -18 | No: it spoils a payload that may be sent again |
| Seal into the block that reads use (b) | +2 | -23 | No |
| Prefetch the frame's buffer (v); the sealed one (w) | +1 | -31; -15 | No |
| Buffers on huge pages (h) | -11 | -37 | No: 2 MiB a thread |
| Bound: no frame checksum (k) | -38 | -47 | No: [the tag covers something else](transport.md#the-frame-checksum-stays) |
| Bound: a copy in place of the cipher (e) | **-196** | -92 | |

## What stands in the way

The cipher. On Zen 3 it is at least 196 of the 261 us that TLS still added, before the last 32 came off. On Zen 5 it is three quarters of the samples that TLS adds.
The aim of under 100 us is missed on both. intel-ipsec-mb 1.3 uses only 128-bit AES without AVX-512, although Zen 3 has 256-bit instructions, and we will not write a cipher.
The rest is a few first touches of cold lines, at about 0.6 us each in these virtual machines.

## Wrong guesses

- We expected sealing truly in place to matter, since it spares the node 24 KB of cold writes a call. It gained nothing that we could measure.
- We thought one call of the cipher on a joined copy would beat five on the pieces. It lost.
- An earlier entry found intel-ipsec-mb's AVX2 code no quicker than OpenSSL's, and so did not use it. That was a warm loop. Cold, it saves 111 us a request.

## Review

By a model that did not write the code, line by line against RFC 8446: the cipher, the records, `TlsStream`, `Connection`, the handshake thread and the gRPC door.
It found no repeated nonce, no byte used before its tag, and no fault in padding, inner types, size limits, alerts, key updates or the cap on empty records.
The frame's checksum is still checked. A send that runs out of memory or fails shuts the socket down, so nothing follows a gap.

| Defect | Fix; each test failed without it |
|---|---|
| A dial that one of a name's addresses had refused still observed the identity. If the cluster's ID was learned during the next handshake, a hello left **in plain text**, and the dial failed as if it had met a client. It predates these records. | Only an open connection announces a change. `dialler_test.cc` |
| The gRPC door kept OpenSSL's state, and so the first secrets, through every key update. | It keeps only the grant and the certificate, unless the caller speaks TLS 1.2. `arrival_test.cc` |
| A key's IV was not wiped. | `tls_records_test.cc` searches the object's memory after an update and after its end. |

With OpenSSL's cipher, each change of key also looked the cipher up again, which datagrams do for each sender. That is now done once; it was not timed.

| The four ways of testing | Done? |
|---|---|
| Stock OpenSSL in both roles | Yes. Nothing had covered data that comes with the handshake's last flight, or the door's TLS in C++; both now are. Our own update at 2^23 records meets only our own code, but it is the same code that answers a request. |
| A peer that breaks each rule | Yes. It seals with our own `RecordKey`, so the key schedule rests on the stock peer, and now on a second derivation by HMAC. |
| Cipher against cipher | Yes, at every length, for the libraries that the machine has. Without intel-ipsec-mb it compares OpenSSL with itself. New: guard pages round the arguments, since no sanitizer sees into assembly. |
| A fuzzer that holds the keys | It exists, checks what arrives, and is in CI's fuzz stage. The review read it and did not run it, nor 0.2.0's programs. |

- **Threads.** Under TSan, 61 tests of records, stock peers, transports, dials and handshakes gave no report. A new one sends while another thread is asked for new keys.
  One more died, since it starts a thread after `fork()`: its guard named a macro that clang does not define.
- **Without intel-ipsec-mb.** With an empty file in the library's place, the cipher is OpenSSL's AES-128-GCM, and 53 tests of those kinds pass. CI has the library, so it runs whole connections only with that. Building on x86-64 needs its header.

Left as they are:

- We send no `close_notify`, which the standard asks for. Frames carry their length, so a cut is never taken for an end.
- The cap is on records in a row. A peer with a certificate can put one byte of data between each 32 key updates, and so fill a read with about 9,000 of them.
- A forked child's `Send` seals nothing, but shuts down the socket that it shares with its parent. No public call reaches that, since a child's client refuses all work. `_Fork()` and a raw `clone()` go unnoticed.
- intel-ipsec-mb's state for one message stays on the stack. It holds no key.
