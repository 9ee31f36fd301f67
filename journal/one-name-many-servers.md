# A name with several addresses is several servers

2027-01-09

## The problem

A headless service gives one name to all the pods of a role. Sheaf took a name for one server, and used the first of its addresses that accepted a connection.
A hung process accepts connections, and so does a standby controller.

`test_shared_names.py` gives a name four addresses, of which the first hangs. All six of its cases failed: `etcd`; `controllers` for a publisher, and for new servers;
`seeds` for a reader, and for an empty node; and `routers`.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Dial the addresses in turn, or at random | One line, and it cures a hung etcd member. But a connection to a standby stays open. And a router's heartbeat, a draft's reminder and a reader's second opinion each need several servers at once. |
| Expand names when the configuration is read | Pods get new addresses, and the first pod starts before the others are in the name. A silent name server would stop every start. |
| Each user of a list asks `Resolver::FindServers` when its servers seem wrong | Eight callers. |

The answer comes from the last look-up, and a new one starts if that is 2 s old. So loops never wait. Readers, routers and nodes send no further queries while all is well.
Commands wait up to a second for the first look-up.

## What follows from it

- **One IPv4 and one IPv6 address stay one server.** Otherwise every `localhost` would be two, one of them dead, and `sheaf recover` would wait for a seed that never was.
- **The order is sorted.** Name servers rotate their answers, so "the next one" could be the hung one each time.
- **A reader now takes a server's kind from its hello.** It used to go by the list that had the address. A router that had just left the name would then have passed for a shard node,
  whose word counts for more.
- **Opinions are counted by the server's name.** A reader first dials the name and then its addresses, so one node would have been its own second opinion.
- **"Ask every seed" asks five of a name's.** The name may hold all 540 nodes, and thousands of clients meet trouble together.
- etcd's certificate is still checked against the configured name.

## Left as it was

A name in `advertise` is one process, whatever its addresses. A node that advertises a name may find its own address among its seeds, and ask itself, as it could before.
Witnesses are counted by their addresses in the catalog, so that gains it no vote.
