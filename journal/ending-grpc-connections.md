# Ending gRPC connections

2027-01-09

## When a router stops

Its first GOAWAY refused the calls that crossed it. It now takes the two steps of RFC 9113, 6.8: a GOAWAY that refuses nothing,
a ping, and a last GOAWAY once that is answered. nghttp2 sends pings ahead of other frames, so the ping is submitted only when the notice has left.

## When a router is added

It got no running caller, since gRPC looks a name up again only when a connection ends. But a connection also keeps its answers
in order of version, and remembers which cluster its caller means. Nothing orders the last answers on one connection against the first on the next.

| Option | Verdict |
|---|---|
| Give notice to every connection after a minute or two | Built first, and taken back, since the two connections overlap. |
| The same, but off by default | Added routers stay idle. |
| Share the order between a caller's connections | It covers neither another router nor a packet that is lost on the old connection. |
| Refuse new calls, finish the others, then GOAWAY | In order, but proxies do not repeat refused calls. |
| Allow the caller no streams, finish its lookups, then give notice | Chosen. Its library queues new calls, and every answer precedes the notice in one byte stream. |

nghttp2 refuses the calls that cross a lowered limit, so it is not told: it submits an empty SETTINGS frame, and another goes out in its place.
If lookups outlast 100 ms, the connection takes calls again and tries later. It also stays while its version is under 10 s old, when another
router could still serve the one before, and while its caller names versions without `cluster`.

Four callers shared one grpcio 1.78 channel, through a relay with a round trip of 4 ms that checked the order. One asked for 300,000 IDs. The delay was set to 1 s. Each row is one run of 45 to 90 s.

| Design | Retries | Connections | Answers | Failed calls |
|---|---|---|---|---|
| Plain notice, by age | On | 120 | 28,591 | 1 |
| Plain notice, by age | Off | 58 | 15,229 | 0 |
| Pause first, by age | On | 8 | 29,155 | 1 |
| Pause first, by age | Off | 9 | 29,269 | 24 |
| Pause first, after a router starts; one starts every 12 s | On | 7 | 20,971 | 1 |
| The same; none starts | Off | 1 | 14,880 | 0 |

The relay saw no older answer, even in the first row's 254 cut-overs. So the overlap is shown by reasoning and by the order of frames in a test, and not by a run.
A first attempt judged the order in Python, and was void: grpcio [reorders finished calls](../tests/bugs/test_grpc_goes_back.py) even on one connection.

The pause has a cost: a library with no retries fails the calls that it queued. The single failures with retries on are probably the large
request, which exceeds the retry buffer. That was not confirmed. So connections no longer end by age. The leader tells each router how old its
youngest peer is, and a connection ends only if it may have missed that one. In a steady fleet none ends. Only grpcio was tried.

The first design also drew its delay with a 32-bit function, so it spread callers over 4 s and not 60.

## Handshakes

They first went through the `HandshakePacer`, on the threads that serve calls. That was not enough on a busy machine, while Sheaf's own port, which shakes hands on another thread, passed.
The likely cause is that a thread that has just spent its turn on a handshake waits for a processor. gRPC now has such a thread too, and no pacing.

With 1,000 callers connecting at once, a connected one spent this many milliseconds in lookups of over 12 ms. The aim is under 100. The runs alternated, on eight cores under a load of 150 to 250.

| Design | Five runs |
|---|---|
| Paced | 436, 362, 270, 146, 163 |
| A thread of their own | 16, 18, 60, 12, 41 |

Under a CPU quota that thread can still spend the serving threads' share. That was not measured.
