# One hello on every connection

2027-01-07

## The problem

A connection said nothing about who was at the other end. Routers that outlived their cluster served its cached rows to
the next cluster's clients. A controller that came up at a dead router's address refused the opening probe, which counted
as a connection, and then refused lookups, which counted as their answer. And no two releases could tell that they differed.

## Decisions

These were settled by reasoning. No rival was built or timed.

- **The dialler waits for the server's hello.** Sending calls right behind its own would save a round trip for each
  connection. But a server of the first release would refuse the hello as an unknown message and then act on the calls.
- **A refusal is a failure to connect,** with the code `unavailable`. A final error would let one stray process fail a
  lookup that two sound replicas could answer. The price: a client with the wrong cluster's name reports that only after
  it has tried every server. The publishing commands give up as soon as every controller has refused.
- **A hello can be repeated.** A node learns its founding over connections that it already has. Closing them all at that
  moment would have every process in a new cluster shake hands again during the first publish. So a counter of changes is
  compared before each frame, one atomic load, and a new hello goes first when it differs.
- **The name is an OU field, `cluster:NAME`,** not the subject's O. A company's own certificates have its name in O, and
  would have contradicted any configuration.
- **Levels are ranges,** so that a later release can roll through a cluster.

We ran the first release's commands against new servers, and the reverse, routed, direct and `status`. Each printed an
error that names the upgrade. The old release needed no help for that: it already showed the text of a frame of type 0.

## Names and addresses

Names were looked up on the event loops, where a silent resolver stopped heartbeats, and only the first address was used.
Look-ups now run on threads that exist only while there is work, and wake the loop through an eventfd, so no thread holds a
pointer to a loop that may be gone. There is no cache with a lifetime to tune. Each dial asks again, and uses the last answer if
the new one is 100 ms late or fails.

Addresses are raced, 100 ms apart. Trying them strictly in turn would never reach the second where the first drops
packets, because a call's own timeout ends the attempt first. An address that connects but fails the hello is passed over too.

The wait between dials stopped growing at 320 ms, so each client dialled a dead server over four times a second. It now
grows to 5 s. Heartbeats and other calls stop at 0.5 s: a node that waited 5 s for a controller that is back would be
taken for dead.
