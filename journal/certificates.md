# Rights in certificates, and a second authority for etcd

**Problem.** Reading, publishing and administering need separate rights, lookups must work with the control plane down,
and nodes may change address. The options below were weighed on paper; only the chosen ones were built.

**Where rights live.** A list of users in the catalog would allow revocation, but a node that starts with an empty disk
and no controller would not know whom to let in. Rights in the certificate's OU fields need no state at all. The cost
is that a leaked key can be shut out only by replacing the authority. [Revocation](revoking-certificates.md) came later.

**What a client checks.** Host names would need a new certificate for each machine and each move. Checking only the
authority would let any ranker pose as a shard node. So a client checks the authority and the `node` right.

**etcd.** With one authority, etcd would accept a ranker's certificate unless its own users and roles were switched on.
Those are stored in etcd, so they would be gone exactly when etcd is rebuilt from nothing, leaving it open to every
reader. A second authority holds from the first byte, and needs no set-up step.

## Least rights, expiry and bounds (2027-01-07)

A review found that `node.pem` could drop a table, that `router.pem` could take a seat, that a reader's certificate passed as a gRPC
server, and that an expired reader went on reading. Nothing here had a rival built.

- **Routers have a right of their own,** and a server's certificate never has `publish`. Nodes had it for one message, which
  finishes a part of a rebalance. Both rules are applied where a certificate is read, so the first release's `node.pem` and
  `router.pem` lose those powers without being signed again. Its clients' certificates cannot be mended so: they say
  `serverAuth`, and it is the gRPC client's library that believes them. `tests/bugs/test_left_by_first_release.py` shows it.
- **Controllers have a right of their own,** so their machines need no key that reads or writes rows. `node` [included it until 0.2.0](bugs/node-key-is-any-server.md).
  Nodes take catalogs from each other, so that they can do without controllers, and a node's key can give any order that way. Only signed catalogs would end that.
- **Only the lowest authorities in `tls_ca` are trusted.** OpenSSL's partial chains alone would make an intermediate work. But
  gRPC needs the root in the same file, and the root lets in every sibling. gRPC callers are verified a second time, by the same
  function, once for each certificate.
- **Expiry is checked when bytes arrive,** against the wall clock. A timer for each connection would run on the steady clock,
  and miss a clock that is set or a machine that sleeps. An idle connection can outlive its certificate, but can ask nothing.
- **Enums are checked by the compiler's own list of enumerators,** read from `__PRETTY_FUNCTION__`. A declared last value is
  plainer, but whoever appends a value and forgets it makes every peer refuse good messages.
- **A bound on decoding was not enough.** Empty strings grow eightfold, which honest messages may too, so 16 MiB of them would
  pass any useful ratio. Messages that any right allows are therefore limited to 256 KiB as well.

## Renewal without a restart

No rival was built here either.

- **Files are compared, at most once a second,** by the threads that make heartbeats and polls. A library cannot take its host's signals,
  and a watch on a file misses a folder that is swapped by a link. The cost is that a hung file system under the certificates stalls
  those threads. Threads that serve lookups never read the files.
- **Open connections are not all ended at a reload,** which would make every client redial at once. Nor are they left to the old expiry,
  which is the same for all. Each picks a random time before it. One that is idle until after the expiry still ends at its next call.
- **A removed authority must end its connections,** or replacing a leaked key would shut nobody out. Each connection looks at the
  current files' authorities when bytes arrive, at random intervals of up to 10 s. That one comparison took the place of two checks of expiry.
