# A cut-off router was believed while the client was still dialling healthy nodes

**Found by** three model testers, who each saw one lookup read the old version 5 s after a publish. The client's only router lay in a cut-off zone, and the client reached every node.

**Cause.** The router said that it was in doubt, so the client dialled nodes for a second opinion. After [seven eighths of the deadline](doubted-word-wins-before-deadline.md) it made do with the router's word, though its handshakes were going well.
It did the same with a doubt that it read only after the deadline, when nobody could be asked. The first guess, that the fault injector had stalled the connections, was not needed.

| Option | Outcome |
|---|---|
| Keep a connection to some node at all times | Rejected. That node may be in the same zone, and a fleet behind routers would dial every node. |
| Believe no doubter while any dial is open | Rejected. A client inside the zone would lose its lookups for 5 s. |
| Believe none until a first dial has brought a reply, has failed, or is 250 ms old | Chosen. That is when a connected server counts as silent too. |

**Fix.** Such a lookup fails with `deadline_exceeded`. A router still answers, and passes the doubt on. On a busy machine, 120 clients each made three lookups, with deadlines of 5 to 100 ms. Before, 102 lookups were stale, and now none is.

**Cost.** A client that is cut off with the zone loses its lookups with short deadlines for 250 ms, once: 3 of 2,661 at 60 ms. With the other servers killed instead, it lost none.

**Left.** The cut-off server is still believed if a handshake takes over 250 ms, or a connected server is late, and the deadline is near.

**A mistake.** The first form gave such a partial lookup an empty answer, which is only for a batch with no reply, and so stopped the client. The outside checker caught that.

**Tests.** `DialledOpinionTest`.
