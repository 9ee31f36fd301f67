# Revoking certificates

2027-01-08

## Problem

A key that had been replaced went on reading for the ten years of its certificate. The only remedy was a new authority, and so a new key for every server and ranker.

## Options

| Option | Verdict |
|---|---|
| A list in the catalog | One command would reach every server. But it needs a leader with proof, goes back with a restore, and a thief with an administrator's key could edit it. |
| Short certificates | They work already, but need an issuer that is always up. |
| OpenSSL's own check of revocation lists | It then demands a current list from every authority. A lapsed or absent one refuses everybody, and it does not judge open connections. |
| Standard lists inside `ca.pem`, read as a set of serial numbers | Chosen. That file already goes everywhere and is reloaded, and older releases and gRPC's C core skip the block. |

Only the last was built.

## Rules

- A revoked certificate is one that has expired. So handshakes, open connections, readiness and the alert needed no rule of their own.
- A list's signature and dates are not checked. Whoever can write the file can add an authority anyway, and ignoring a list would let a thief in unnoticed. A damaged one is an error. [A check was tried](bugs/old-list-of-rekeyed-authority.md).
- A running server takes the list that revokes its own certificate, although it refuses other files that cannot work. Otherwise nodes that share a leaked key would go on serving its thief.
- A connection outlives a renewal by up to the old certificate's life. So a client whose list names that certificate replaces the connection, and a gRPC caller is told to dial again.
