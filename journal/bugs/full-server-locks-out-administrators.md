# A full server turned administrators away

**Found by** a model tester, as a lead. We reproduced it with a server over TLS and a made-up memory limit.

**Cause.** A newcomer takes a place only from a caller that has two or more. If each ranker has one, nobody gets in, and so nobody can ask that server who its callers are.
[Our bound on a full server's connections](idle-readers-get-full-nodes-killed.md) brought that down to as few as 64 rankers.

**Fix.** Four more places are kept for certificates with the `admin` right that have no ordinary one. Letting them displace a ranker was not built: two administrators would displace each other.

**Cost.** Four descriptors. A cluster without TLS knows no administrators, and keeps none. Handshakes are still shared, since nobody is known before one ends.

**Test.** `AFullServerKeepsAFewPlacesForAdministrators`.
