# Rights in certificates, and a second authority for etcd

**Problem.** Reading, publishing and administering need separate rights, lookups must work with the control plane down,
and nodes may change address. The options below were weighed on paper; only the chosen ones were built.

**Where rights live.** A list of users in the catalog would allow revocation, but a node that starts with an empty disk
and no controller would not know whom to let in. Rights in the certificate's OU fields need no state at all. The cost
is that a leaked key can be shut out only by replacing the authority.

**What a client checks.** Host names would need a new certificate for each machine and each move. Checking only the
authority would let any ranker pose as a shard node. So a client checks the authority and the `node` right.

**etcd.** With one authority, etcd would accept a ranker's certificate unless its own users and roles were switched on.
Those are stored in etcd, so they would be gone exactly when etcd is rebuilt from nothing, leaving it open to every
reader. A second authority holds from the first byte, and needs no set-up step.
