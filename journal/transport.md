# The transport: own frames, and TLS apart from the socket

## The problem

A busy engine exchanges over 100,000 messages a second, of 50 KB each, with 180 processes that must be small when idle.
Measurements made before we began had ruled out gRPC for this hop, at 18 to 47 us a call on each side and dozens of
threads, and had found io_uring no faster than epoll.

## Decisions

- **Any thread may write to a connection**, under its mutex. A router's engine thread assembles a 256 KB reply and
  writes it while it is still in that core's cache, rather than pass it to the thread that reads the socket.
- **OpenSSL sees buffers, not the socket.** On a socket it makes one system call for each 16 KiB record. With our own
  BIO a frame is one call, for one more copy within the nearest cache.
- **A connection changes thread after its first frame.** Handshakes cost about a millisecond, and uploads block on the
  disk. Both stay off the serving loop with one port for each node.
- **A link is up only once the peer has answered a probe.** The kernel accepts connections for a stopped process.

None of these had a rival built.

## TLS

AES-128-GCM on 16 KiB records ran at 4.5 GB/s a core with Debian 12's OpenSSL 3.0, and at 11.1 GB/s with 3.6, which uses
the processor's wide AES instructions. A request moves 200 KB, so the first is 90 us, both sides together. We link
OpenSSL dynamically, so a newer system should get the faster code unasked. We considered exporting the keys to a record
layer of our own on a faster library, and decided that hand-made cryptography was not worth the gain.

## What failed

The first TLS test of a 20 MB frame took over a minute. When decrypted bytes filled the read buffer before the frame's
header had been looked at, the buffer grew by 8 bytes and was copied, again and again. Plain text never showed it,
because there each read is followed by a look at the header.

The first full-size rebalance with TLS never finished. Each of 60 senders dialled all 180 nodes at once from a
low-priority thread. Its pings timed out, each timeout opened another connection at normal priority, and in three minutes
the nodes dropped 21,819 unfinished handshakes. A sender now talks to four nodes at a time, and the same rebalance takes
22 s, against 5 s in plain text.
