# Level 5, and the end of levels 2 and 3

2027-01-10. Code: `src/model/identity.h`, `src/control/levels.cc`, `src/model/shard_call.h`.

## The problem

The new read path needs new fields. Meanwhile frozen texts of refusals, a second lowest level for servers, and eight gates on level 4's features served only programs from before 0.1.0's last commit.

## Decisions

| Choice | Instead of | Why |
|---|---|---|
| Admit only 0.2.0's level, in every role | Admitting older clients | One lowest level is enough, and 130 lines go. Stored data of every level still opens. |
| A leader lifts any stored catalog to level 4 at once | Keeping the gates for a catalog whose upgrade never finished | Its absent members could not come back at level 3 anyway. Left as they were, the gates would have read "level 5", and refused restores and reservations during an upgrade from 0.2.0. |
| The call's header grows from 56 to 64 bytes | A flag, or spare bits of a field | 0.2.0 refuses unknown flags, and reads all 32 bits of `for_cache` and `patience_us`. It skips added bytes. |
| A late call gets a reply with the flag `kLate`, if it says what share its client sends | Advice in the error | An error's payload is its text. The call itself says who can read the reply, so the node needs no hello, and datagrams work alike. |
| The reply's advice takes its last eight spare bytes | A longer header | Rows still start on a cache line. The time up to which a share applies is then in milliseconds. |

## What we missed

A Python test wrote a hello of levels 2 to 3 by hand, and failed for an hour. A search for the constants' names does not find such bytes.

## Rolling upgrades from 0.2.0

Two of the check's eight runs were made, before the new read path was the default, on eight cores that other work kept at a load of 60 to 160.

| Run | Outcome |
|---|---|
| `plain-clients-first` | Passed |
| `nodes-first` | **Failed.** No owed lookup failed, but two rebalances, queued behind other drafts, outlasted their 120 s. One of them then ended well. We suspect the load, and did not trace it. |
| The same again, with less load | Passed, in a third of the time |

An earlier `nodes-first` and a `shuffled` were stopped unfinished, for lack of time.
