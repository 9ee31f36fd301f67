# The transport: own frames, and TLS apart from the socket

## The problem

A busy engine exchanges over 100,000 messages a second, of 50 KB each, with 180 processes that must be small when idle.
Measurements made before we began had ruled out gRPC for this hop, at 18 to 47 us a call on each side and dozens of
threads, and had found io_uring no faster than epoll.

## Decisions

- **Any thread may write to a connection**, under its mutex. A router's engine thread assembles a 256 KB reply and
  writes it while it is still in that core's cache, rather than pass it to the thread that reads the socket.
- **TLS sees buffers, not the socket.** On a socket OpenSSL makes one system call for each 16 KiB record. Ours is one
  for a frame.
- **A connection changes thread after its first frame.** Handshakes cost over a millisecond, and uploads block on the
  disk. Both stay off the serving loop with one port for each node.
- **A link is up only once the peer has answered a probe.** The kernel accepts connections for a stopped process.

None of these had a rival built.

## TLS

### The problem

TLS is the default, and gave half of the plain-text rate against a target of 75%. A request moves 200 KB for about
500 us of CPU, and TLS added 250 to 380. We had expected 90, from `openssl speed`, and on that figure had turned down a
record layer of our own.

`experiments/tls/exchange.cc` showed where the rest went. A call with a 300 KB reply cost 205 us more with TLS. Two passes
of OpenSSL 3.0's cipher explain about 140 of them. The rest was two copies on each side (into OpenSSL's record buffer
and out through our BIO), another of each frame's first and last record, and the set-up of each record.

### The cipher

Sealing on one core of a Zen 4, best of 20 rounds on a busy machine (`experiments/tls/ciphers.cc`):

| Library, as in Debian 12 | 128 B, ns | 16 KiB, GB/s |
|---|---|---|
| OpenSSL 3.0 | 271 | 3.5 (4.5 on a quiet machine) |
| GnuTLS 3.7 | 154 | 4.0 |
| libgcrypt 1.10 | 147 | 4.9 |
| intel-ipsec-mb 1.3, its AVX2 code | 63 | 4.4 |
| intel-ipsec-mb 1.3, its VAES code | 43 | 10.5 |

We did not time wolfSSL: its `options.h` shows that Debian builds it without AES-NI.

Only the VAES code is worth a second library, so every other processor keeps OpenSSL's cipher, which improves with the
system. intel-ipsec-mb's archive is position-independent. It adds 4.5 MB of code, which processes share; through its
documented manager it added 12.8 MB and 200 KB of heap, so we call six exported functions by name. Version 1.3 writes a
global error number on every call. That is probably why a record took up to 120 ns more with four threads.

### The records

CPU time that TLS adds to a call, both sides together, in us. Each figure is the median of three runs of `exchange.cc`,
taken in turn on one core. The call is a sixteenth of its reply.

| Reply | 500 B | 5 KB | 50 KB | 300 KB | Heap of an idle connection, both ends |
|---|---|---|---|---|---|
| (The whole call in plain text) | 13 | 14 | 21 | 71 | 3 KB |
| OpenSSL 3.0, as before | 4.9 | 7.2 | 37 | 205 | 51 KB |
| Our records, OpenSSL 3.0's cipher | 2.3 | 4.5 | 27 | 168 | 9 KB |
| OpenSSL 3.0's records, intel-ipsec-mb as a provider | 4.0 | 5.2 | 22 | 116 | 44 KB |
| OpenSSL 3.6 | 3.9 | 5.0 | 21 | 117 | 72 KB |
| **Our records, intel-ipsec-mb** | **0.7** | **1.7** | **11** | **69** | **9 KB** |
| Two passes at 10.5 GB/s, by arithmetic | 0.1 | 1.0 | 10 | 61 | |

The provider (`experiments/tls/provider.cc` at `d8e12f5`) is the safer design, since it leaves the protocol to OpenSSL. It matches
OpenSSL 3.6, and both add about twice as much as our records, or three times for 5 KB. We did not build a version that only trims
copies: the second row, with none, bounds its gain at 27% for 50 KB.

We chose our own records. After the handshake, TLS 1.3 with one cipher suite is small, and kernel TLS splits the work at
the same place. It also lets us free OpenSSL's state for the connection. The price is 300 lines of security code to keep,
so it is tested four ways: against stock OpenSSL in both roles, with padding, tickets, key updates and short records;
against a peer that breaks each rule; cipher against cipher at every length; and by a fuzzer that holds the keys. We
also ran the previous release's programs against the new servers, and the reverse.

A record is opened only when the next frame needs it. The earlier code opened all that had arrived before it looked at a
header, and so had to guess the size of the buffer and copy when it was wrong.

On `kestrel`, direct, 24 cores, probes of 2.5 s, with other work on the machine; CPU a request in us:

| Requests/s | Plain | TLS before | TLS now |
|---|---|---|---|
| 15,000 | 508 | 892, failed | 613 |
| 20,000 | 510 | 845, failed | 583 |
| 32,000 | 461 | | 519 |
| 40,000 | 433 | | 489 |

Each column is from separate runs, and the machine drifts: TLS at 20,000 took 525 and 531 us three minutes later. Over
seven rates TLS added 43 to 113 us, where two passes of the cipher are 39. Through routers at 11,000/s it
added 137 us to 1,121. Direct, TLS passed the gate at 40,000/s, the highest rate tried, while plain text passed at 40,000
and just failed at 44,000.

### The frame checksum stays

Leaving XXH3 out under TLS, which the two sides could agree on through ALPN, saved 2.6 us of a 50 KB call and 13 of a
300 KB one. That is about 2% of a request. But the tag does not cover the same thing. It is computed over the ciphertext,
so it passes if the cipher's key stream is wrong on one side, or if our code puts good bytes in the wrong place. The
checksum is the only check of the bytes that are handed over, and a wrong row costs more than 2%.

### Handshakes

A connection took 5.7 ms of CPU to open, both sides together, where this journal had said one. Two thirds of the profile
was generic elliptic-curve code. The test machine's `openssl.cnf` prefers P-384, and we had left the choice to it. With
X25519 first it takes 1.4 ms. A system with OpenSSL's defaults had that already: the old code took 1.3 ms under a
configuration without the preference. Naming groups overrides an administrator's order, as naming the cipher suite
already did, and would have lost the post-quantum default of OpenSSL 3.5, so that group leads our list.

Of what is left, about a fifth is OpenSSL 3.0 parsing the peer's certificate, and a seventh is checking signatures. We
did not try resumption, which does nothing for the first connections of a new cluster.

## What failed

A review of the record layer found that a reader could send 9,700 key updates in one read, each of which costs a serving
thread three key derivations. A run of more than 32 records without data now closes the connection.

The first TLS test of a 20 MB frame took over a minute. When decrypted bytes filled the read buffer before the frame's
header had been looked at, the buffer grew by 8 bytes and was copied, again and again. Plain text never showed it,
because there each read is followed by a look at the header.

The first full-size rebalance with TLS never finished. Each of 60 senders dialled all 180 nodes at once from a
low-priority thread. Its pings timed out, each timeout opened another connection at normal priority, and in three minutes
the nodes dropped 21,819 unfinished handshakes. A sender now talks to four nodes at a time, and the same rebalance takes
22 s, against 5 s in plain text.

## Records go back to OpenSSL (2027-01-07)

The choice above was wrong. Our records were quicker, but they were security code that no system update reaches, shipped inside
every ranker. They took their keys from OpenSSL's key log, and called six functions that intel-ipsec-mb's header does not
declare. They are now in `experiments/tls/own_records/`.

What stays: TLS sees buffers, so a frame is still one system call; a record is opened only when a frame needs it; keys change after
2^23 records; and a run of records without data closes the connection. OpenSSL does neither of the last two by itself. Reading now takes the
connection's mutex, since one OpenSSL object serves both directions.

### The cipher, and what else a message costs

A quiet ranker makes 11 calls a request, each about 3 KB out and 26 or 100 KB back. This is the CPU time of one call in us, both
sides together, from `exchange.cc` on one core of a Zen 5. Each variant differs from the chosen one in one thing, and they ran in
turn, 11 times. The machine was overloaded, so each cell has the least and then the median.

| | Plain, 26 KB | TLS, 26 KB | Plain, 100 KB | TLS, 100 KB | Heap of an idle TLS connection |
|---|---|---|---|---|---|
| OpenSSL 3.0's own cipher | 16.6, 18.6 | 35.4, 42.2 | 29.5, 33.3 | 92.3, 104.0 | 43 KB |
| **intel-ipsec-mb as a provider** | 15.9, 18.4 | **23.6, 29.4** | 27.9, 38.3 | **51.0, 64.8** | 44 KB |
| No frame checksum | 15.6, 17.8 | 23.4, 27.2 | 26.3, 34.3 | 50.4, 74.4 | 44 KB |
| No kernel time stamps on arrival | 16.1, 18.8 | 24.1, 28.9 | 30.0, 33.5 | 54.9, 63.2 | 44 KB |
| OpenSSL keeps its buffers between records | 16.3, 18.2 | 23.6, 26.6 | 28.8, 33.6 | 51.7, 61.8 | 110 KB |

Only the cipher stands out from the noise: about 12 us of a 26 KB call, or 130 us of a request. So the provider went in, as
`src/net/wide_cipher.cc`, with three changes from the first one.

- It loads the system's shared library when the program runs, and calls only its documented manager. Linking the archive would put
  the cipher beyond the system's updates again. Linking the shared library would make every ranker's machine need it.
- It has a library context of its own. In the default one, the host program's own TLS could be given our cipher. A handshake costs
  the same, 1.1 ms at the least.
- It refuses what TLS 1.3 would not ask, such as a second record under one nonce. A test holds it to OpenSSL's cipher at every length.

It stands aside from OpenSSL 3.1 on, on the strength of the earlier table, where 3.6 matched it. We did not time 3.1.

We expected to find more in our own code, and did not. In a profile of 20 quiet rankers at 2,000 requests/s with TLS, on the same
overloaded machine, a shard's serving thread spent 48% in the kernel, 22% in Sheaf, gathering included, 15% in OpenSSL, 11% in libc and 4% in the
cipher. The checksums were about 1%, so they stay, for the reason given above. The allocation for each reply's `Responder` was
too small to see. A call is one read and one write on each side already; what is left is waking a thread whose code is cold.

One thing did show in later profiles: the loop found each ready connection through a hash table, and copied a shared pointer, all of it
cold. Events now point at their watcher, and the next one is prefetched; the two changes were measured together. With 40 quiet rankers at
4,000 requests/s in plain text, the loop and the connections fell from 5.1, 5.5 and 5.6% of the serving and engine threads' samples to 3.8, 3.9 and
4.0%, in three pairs of runs. The machine was too busy for their CPU times to mean anything. Two thirds of the samples were the kernel's.
