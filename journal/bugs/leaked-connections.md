# A program that leaked clients shut everyone else out

**Found by** a model that listed the known faults; another showed it on a local cluster. With 256 open files on each node, about 160 clients that
were never closed took them all, and another certificate's lookup failed with `unavailable`. Leaked gRPC channels did the same to a router's descriptors.
With a high limit, memory grew instead: about 25 KB for each idle connection, and 60 KB with gRPC.

**Cause.** Nothing counted a connection once its handshake was done.

**Fix.** `ConnectionQuota` allows clients three quarters of the open files that a server's connections with other servers leave, and one connection for each 64 KiB of its memory. At that total, the name and host with
the most gets no more, and loses its oldest to anyone who has at least two fewer.

| Option | Verdict |
|---|---|
| A limit for each certificate, or each address | 2,500 rankers may share the one, and behind a NAT the other too. |
| A fixed total of 100,000 | 2,500 rankers with 64 connections each need more, and a small machine has room for fewer. |
| Three quarters of all open files | A router's own connections to the nodes can take more than the other quarter, and then the total is never reached. |
| Close idle connections | A leaked client still polls, and a quiet ranker's are meant to stay warm. |
| Refuse whoever comes last | The leak still shuts the others out. |
| Always close the largest caller's oldest | Leaked clients dial again, so each handshake would cause the next. |
| The largest caller gives way, to others only | Chosen. |

**Test.** `tests/scenarios/test_leaked_connections.py`, for both ports, and `ConnectionQuotaTest`. A router with 20,000 open files took 14,991 connections from one address, and told the next why not.

**On the way.** The first scenarios often passed without the fix. They stopped leaking at the first error, and one freed descriptor let the next reader in.
Counting the server's descriptors was not enough, as real clients give some back. So the leak is now of connections that are opened by hand.

**Cost.** A fleet that needs more than the total is refused the rest. A healthy process with the
leaker's name and host shares its fate. The bound on memory is loose: it does not know what rows and caches take, and each connection keeps its free 256 KiB if it stalls. Charging those to the budget would let
stalled readers fail everyone's small lookups.
