# Keys for datagrams

2027-01-10. [The protocol's page](../experiments/datagrams/protocol.md) has the construction, and `src/wire/pass.h` and `sealer.h` at `13e7dd59` the code. [It has left the product](datagrams-measured.md#the-decision).

## The problem

Datagrams pay because a reader needs no connection to each node. But a connection is where mutual TLS, rights, revocation and callers' names lived.
DTLS and QUIC would bring the handshakes back, at 1.9 ms each. One secret for the cluster would let one node's leak open all traffic, and would need
the control plane to revoke. So a node derives keys from its own secret, as in PSP, and a third party hands them out, as in Kerberos.

## Where the code leaves the first proposal

| Proposed | Built | Why |
|---|---|---|
| When `tls_ca` changes, every process replaces its secrets, permits and passes, and drops the old after 10 s. | A call names the reader's and the issuer's certificates, a secret remembers the server's, and the server judges all three. | Revoking one laptop would have voided every pass in the fleet, unknown to readers whose own file changed later. It was also weaker: a pass named no authority, so an issuer with an old file could let in a reader whose authority the node had removed. |
| Silence for whatever is not served | A pass whose tag is good and whose certificate has ended gets a sealed refusal. For 5 s before, replies ask for renewal. | Silence costs a reader a quarter of a second to diagnose. When an old authority is removed, that would hit all nodes at once, and "no outage" would be false. |
| The cache of keys is by sender ID. | It is by the permit, ID and pass together. | IDs are in the clear. Any reader could have claimed another's ID on a thread that had yet to see it, and so shut it out. |
| It caches expanded keys. | It caches 32 bytes, and expands for each change of sender. | Two expanded keys are 2.2 KB of cold memory. The prototype measured no gain from keeping them. |
| A reply repeats the sender's ID. | It does not. | The call's number finds the key. That saves 16 of every 1,472 bytes. |
| A call's number has 8 bytes. | It has 4. | A key ends at 2^23. |

## What a leak gives

| Leaked | The thief can | Until |
|---|---|---|
| A reader's pass keys | Read its model from its address; read or forge its traffic, recorded traffic too | The secrets end, within two hours, or the reader is revoked |
| A node's secrets | Read and forge that node's traffic, and read its rows | Likewise, or the node's certificate is revoked |
| An issuer's keys | Read all rows; read and forge its own readers' traffic | Likewise, or the issuer is revoked |
| `node.key` or `router.key` | What it gave before. Also issue passes with any name or address, and so dodge limits or flood a host. | It is revoked |

Callers' and models' names travel in the clear. Secrets and sender keys are erased when dropped, but an issuer's and a pass's keys are only freed, in their messages and where they are kept.

## Tests

- Both kinds of datagram equal those of a Python implementation that has its own AES and GCM. It agreed at the first try. The same author wrote both, so it checks the page against the code, and not the design.
- Every single bit of a call and of a reply is flipped, and each is cut at every length.
- `sealer_fuzz` holds the keys, and checks that nothing is served but what was sealed, from its host, once, and while trusted.

## Review

By a model that did not write the code. It read all of `src/wire` against the first proposal, and ran nothing, so each finding comes from reading.
It found no hole in the derivation, the nonces, the order of tag and use, the replay window, the bounds of pieces and slices, or the limits on amplification.
The differences from the proposal are sound. A reply is bound to its call only by the call's number, so **a sender must never see a number twice**; `Contacts` counts them up.

| Finding | Outcome |
|---|---|
| A change of the catalog's level counted as a change of cluster. At the end of an upgrade, all nodes would have fallen silent and dropped their secrets together. | Fixed |
| Only a comment kept a forked child from repeating its parent's nonces. | Fixed |
| First pieces of calls that never finished met no limit, and pushed other readers' replies out. | Fixed: they are evicted first |
| A call that was working when the cluster changed could still be answered. | Fixed. The first fix would have left a thread with a full link spinning, which a second reading caught. |
| A refused pass stayed in use if its issuer gave it again, so each call went twice. | Fixed, with no test |
| A certificate with the pattern `**` could get a pass for all models. | Fixed, with no test |
| Each new sender ID, and each bad tag under a known secret's name, costs a serving thread three derivations, with no limit. | Limited for bad tags and ended passes. A reader with a good pass can still draw new IDs without limit. |
| Issuers' and passes' keys are freed, and not wiped. | Open |
| A call whose dispatch runs out of memory is said to be working for up to a minute. | Open; the flight hedges |
