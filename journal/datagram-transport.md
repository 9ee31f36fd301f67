# The datagram transport

2027-01-10. [The protocol's page](../experiments/datagrams/protocol.md) has the rules, and [datagram-keys](datagram-keys.md) the security. **It has left the product, since [it does not
win](datagrams-measured.md).** That entry also changed when replies are kept and links are checked. Every choice below rests on the prototype's figures, on arithmetic, or on a count in `datagram_caller_test.cc`, whose network and time are modelled.

## The problem

A rough datagram path passed full, encrypted runs at twice the rate of 0.2.0. It had no window, no recovery but hedging, a constant key, and loopback under it.
A real one must cope with a 208 KiB socket buffer, calls of several datagrams, lost packets, firewalls and wrong MTUs, and must not become a general transport.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does a lost slice come again? | The server keeps the reply for a moment. | Gathering again needs no memory. But a reply's header differs each time, a router would repeat a whole lookup, and a reply that the window cuts into n rounds would be gathered n times. |
| For how long? | The reader says: twice its patience, a few milliseconds. 200 ms once it asks for more. | A fixed 100 ms would hold 12 MB on a node that serves 120 MB/s, so each gather would write to cold memory. |
| What does silence bring? | A question of 24 bytes. Its answer queues behind all that was sent before, so it proves what is lost. | Sending the call again saves a round trip after a real loss. But most silences are queues, and an overloaded node would then send each reply twice. |
| How does the window shrink? | By half of the round that lost. Of ten calls, one loss takes about 5%, and ten take 45%. | Halving all of it, as first proposed. At a loss of 0.1%, TCP's formula then gives 38 slices, and so five round trips for a lookup of 180. Eleven TCP connections would have eleven such windows. |
| A call that does not fit the window | It waits whole. | Sending it with a credit of one costs the same second round trip, and makes the node keep every reply. |
| What of a call that the lookup has abandoned? | It still gets a reply, but goes again only as an empty call. | I first dropped it. The lookup's bookkeeping takes a reply that never comes for a silent server. |
| When does a link fall back? | After probes have heard nothing for 225 ms. | At the first silence, a node's pause of 50 ms would have a whole fleet dial it. |
| Who probes? | Each transport, on its own socket. | A background thread would spare some probes, but would test another NAT mapping and another of the server's threads. |
| How does an issuer learn of a restart? | A reader names the permit that has stopped working. | Watching a connection to each node needs those connections, which otherwise close after a second or two. |
| A kernel without segmented sends | The probe, which is a train of two, fails, and streams are used. | Sending singly cost 382 us more a lookup in the prototype, which is worse than TCP. |
| How does a handler answer? | By the same `Responder`, over another `Exchange`. | A second path through the node and the router would repeat their rules. |

## Wrong guesses

- **A renewed certificate gave a pass for the old one.** The pass book asked again at once, over the connection that it had just used. A quiet reader would have been refused once the old certificate was revoked. The book and the issuer now dial anew when their files change.
- **A permit fetched again had a new counter,** so each failed check gave every thread a new ticket, and so another check. The issuer now keeps the old permit unless the secret or its own certificate is new.
- **Asking for slices was free,** while callers' limits count only calls. A reply is now sent at most eight times.
- **I took the count of a process's changes of identity for changes of its cluster.** It also counts the catalog's level, so the end of an upgrade would have voided every node's secrets at once. A model that had not written the code found this by reading. It also found that unfinished calls pushed out other readers' replies, that a refused pass stayed in use, and that nothing stopped a forked child from sealing.

## Tests

| Test | Shows |
|---|---|
| `datagram_caller_test`, `datagram_fuzz` | Each rule of a call, by counts. 450 seeds of loss up to 60%, reordering, duplicates and damage. No nonce repeats, and no reply is a mixture. The fuzzer also seals texts of its own, both ways. |
| `datagram_transport_test` | Rights, limits, doubt, another cluster, restarts, and revoking each of the three certificates where only one process has heard of it |
| `tests/end_to_end/datagram*` | Real nodes and a router, with TLS, an MTU of 1,500 and a reader's stock buffer: 2% loss with reordering and replays, a full link, blocked UDP, a hole for large datagrams, a pause, a kill, and no control plane |

A real client on flights, with `SHEAF_TRANSPORT=datagram`, made 390 lookups of 4,000 rows in each of four ways, at an MTU of 1,500 with no offloads: direct,
routed, with 0.5% of packets lost, and with UDP blocked. None failed or was wrong. The first three sent no call by stream. That was one run, with a deadline of 5 s.
One short run of the checker, with 40 faults and every process on flights and datagrams, kept every promise. The fuzzers have had only 46 s and 91 s.

CI now runs real clients over datagrams, through loss, kills and blocked UDP, and a short run of the checker. Five more runs of the checker kept every promise: three with 153 faults and 149,456 lookups in all, one of them under a split plan and one with rollouts; the drills; and two restores and a foreign disk.

## Open, before it can be the default

- [The comparison with streams](datagrams-measured.md) shows no quarter's gain on one machine. None was made on separate machines.
- When UDP is cut under running readers, lookups with short deadlines are missed for over a second. Those with longer deadlines only wait.
- With a stock socket buffer, lookups of 1 MB cost more than over TCP.
- A flood of bad tags costs a thread at most 4,096 senders' derivations a second, but meanwhile sends new readers to streams.
- The leader's check of a node's address tries only TCP.
- The manual must then say: open UDP on the same ports, in the chart's policies too; callers' and models' names travel in the clear; and a server's memory opens up to two hours of recorded traffic.
