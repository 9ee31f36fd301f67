# Cheaper handshakes

2027-01-10. Code: `src/net/lean_library.h`, `src/net/verified_chains.h`. A handshake costs 29% less. **That is still 2.7 times its arithmetic.**

## The problem

A connection cost 2.8 ms of CPU in a storm, and its public-key arithmetic 0.6 ms. `experiments/upkeep/handshakes.cc` makes handshakes in one thread, with no socket.
With OpenSSL 3.0.19 and P-256 certificates, `perf` showed:

| Part | Share |
|---|---|
| Decoding the peer's certificate, on both sides | 32%, of which 23 points only set a decoder up |
| Checking it against the authority | 14% |
| The other signatures, and the key exchange | About 20% |
| The rest: fetches of algorithms, key derivation, allocation | About 34% |

`openssl speed` gave 27 µs for a signature, 80 for its check and 46 for X25519. With about 30 for a new key, the floor is 530 µs, or 370 if a certificate is checked only once.

## What was built

- **A lean library context.** For each certificate, OpenSSL 3.0 walks through every decoder, kind of key and cipher that its context has. Ours passes on the default provider's own code, but lists only what a handshake can use.
  It takes `OSSL_PROVIDER_query_operation` and `OSSL_PROVIDER_add_builtin`. A process with FIPS mode, other providers or a later OpenSSL keeps its own context.
- **Verified chains are remembered**, by the certificate's SHA-256 and its purpose, for as long as the files of authorities stay the same. Dates and revocation are judged anew in each handshake, and the peer still signs it.

Microseconds of CPU for both sides, on an idle EPYC virtual machine, in three alternating runs of 400:

| | Runs | Gain |
|---|---|---|
| Neither | 1,377; 1,442; 1,391 | |
| The lean context | 1,180; 1,185; 1,192 | 15% |
| Remembered chains | 1,195; 1,209; 1,193 | 14% |
| Both | 987; 1,027; 997 | 29% |

On crowded cores the first row took 1,660 to 2,960, which explains the 2.8 ms. [The storms](upkeep-below-lookups.md#figures) show what the saving is worth.
A fleet in which each ranker has a certificate of its own gains only the first on its servers, which remember 64.

## What stands in the way

With both, the rest is spread thinly within libssl. Certificates are still decoded in each handshake, since libssl has no call that would take a decoded one. It builds the curve's tables for each, and probes each signature scheme.

| Not built | Why |
|---|---|
| Resumption, with a new key exchange | An arrival has no session, and a restarted server no keys. A ticket also holds the certificate, which is decoded again. |
| Raw public keys | They need OpenSSL 3.2, and carry no rights. |
| An engine, to reach the old quick decoder | Deprecated, and it acts on the whole of a host's process. |
| Fewer signature schemes | 3%, and it would refuse certificates that work today. |

## Wrong guesses

- That only decoders and keys need filtering. Listing the kinds of key still took 14%, and seemed to walk the store that they share with the ciphers. So those are filtered too, which was not timed by itself.
- That timings on shared cores would do. Two rounds there ranked the variants in two ways.
