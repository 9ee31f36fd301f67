# Ending gRPC connections

A stopping router's first GOAWAY refused the calls that crossed it. And an added router got no running caller, since gRPC
looks a name up again only when a connection ends.

Both now use the two steps of RFC 9113, 6.8: a GOAWAY that refuses nothing, a ping, and a last GOAWAY once that is answered.
nghttp2 sends pings ahead of other frames, so the ping is submitted only when the notice has left.

A connection is old after 60 to 120 s, at random. The notice goes with its next call, and not on a timer, so idle callers
cost no handshakes. Only this design was built. It costs a busy caller one handshake in that time, and a connection's own
order of versions lasts no longer. `grpc_connection_age_s = 0` is for callers that keep a channel to each router.

## Handshakes

They now go through the `HandshakePacer`. Its gain is unproven. With 1,000 callers connecting at once, a connected one spent
191 ms in lookups of over 12 ms, the worst taking 34 ms, against an aim of 100 ms. That one run was on a machine with a load of about 200.
