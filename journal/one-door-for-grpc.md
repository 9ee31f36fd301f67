# Serving gRPC through Sheaf's own door

The gRPC library's server had its own listener, TLS, certificate watcher, threads and buffers, and none of Sheaf's rules reached them. Eight bugs came of that.
The router now accepts with `Listener`, encrypts with `TlsStream` and the keyring, and speaks HTTP/2 through nghttp2. gRPC adds little to HTTP/2: a five-byte
prefix for each message, a header for the deadline and trailers for the outcome. The gRPC library remains as etcd's client.

| Option | Verdict |
|---|---|
| Keep the library's server, with its callback API, an external acceptor and raw byte buffers | It would mend the threads, the listener and unread replies. But release 1.51 takes in a whole message before anything sees its size or its caller's rights, and has no hook before that. |
| Add a `ResourceQuota` for that | The quota is one for the server, and its reclaimer cancels whichever stream it finds, so a greedy caller would cost others their calls. |
| Relay each connection through Sheaf's TLS to the library over a socket pair | The relay would have to follow HTTP/2's frames to count a message's bytes. That is most of the work, with a second copy of every byte. |
| nghttp2 under our own calls | Chosen. Health checks and reflection had to be written too, in about a hundred lines. |

The first three were judged from the testers' reports and from the library's interface. None was built.

## What follows from it

- **Requests.** A call is judged by its headers. Its size is checked at the fifth byte, and unpacking stops at the limit, so compressed requests still work. Fields
  that would each cost the parser an object are counted before parsing.
- **Replies** are charged before their rows are copied, to the connection and to a budget for the port. One answer may overshoot, since a legal one has up to
  512 MiB. A caller that stalls is dropped.
- **No thread waits** for a lookup. The port has as many threads as the engine.
- **Order.** It had seemed that no server could keep replies in order. One that owns the stream can: a connection has a floor for each model, a lookup that ends
  below it is repeated, and a newer answer is sent only once the older ones have left whole. What a caller's threads then do, and calls to several routers, remain
  the caller's to compare. If the cluster loses the connection's floor in a restore, one call fails and the floor is dropped, since that caller never asked for it.
  At first every lookup was given the connection's floor. That hid the caller's own from the router, which refuses another model's, so now only a repeat has it.
- **Certificates.** A connection keeps its caller's certificate, and verifies it again whenever the keys change. The root need no longer be in `tls_ca`.

## Costs

- A new library, linked statically.
- A certificate from another authority under the same root fails the handshake (`UNAVAILABLE`), where it got `PERMISSION_DENIED`.
- A connection with 256 MiB of unread replies gets `RESOURCE_EXHAUSTED`. A request above 16 MiB gets `INVALID_ARGUMENT`, as the interface always said.
- One connection is served by one thread, where each call had its own.

The tests in `src/grpc` use the new interface, so they could not be run against the old server. Each bug's outside check failed on it, and passes now.
