# Simulating readers under partitions

## The problem

Nearly 50 of the bug notes are about doubt and second opinions, and each was found alone, on a real cluster. `tests/sim` cuts servers off, but its
reader is a model. `tests/read_sim` ran the real engine, but every server knew every version at once. So nothing could say whether a change to those
rules was safe, and they could only grow.

## What was built

`sheaf-partition-sim` runs a minute of a cluster of 3 to 18 nodes, 1 to 4 routers and 6 rankers in about 70 ms. The engine, the version gate, `Lease`,
`Currency`, `VersionNews` and the routers' health are production code.

| Choice | The other way | Why |
|---|---|---|
| A leader that keeps only its contract: a command returns at the first moment at which every server has caught up or lost its lease. | Put real readers into `tests/sim`. | The real leader has slack, which would hide a reader's mistake. This one shows a router's lease that is 500 ms too long. |
| Faults and lookups draw from generators of their own. | One generator. | Two policies then meet the same trouble, so their counts can be compared. |
| Faults and commands come in bunches. | An even stream. | Effort can be judged only once readers have settled. A quarter of all lookups now are. |
| `Directory` and `Links` are modelled. | Cut them from their sockets. | That is a larger change than the one that it was to guard. |

Safety is judged for every lookup: exact rows, no stale answer without a mark, no version going back, no end after the deadline. Effort is judged after
5 s without a change. A lookup of a second or more must then get rows that are in its reach, and no mark if a lease is in reach. Other lapses are counted.

It does not see leases that peers give, restarts of routers, moving seats, restores, the back-off between dials, or races between threads.

## What it found

It found no stale answer without a mark. It found six ways to miss rows that were in reach. Each now has a scripted test too.

| Seeds | Bug | Remedy |
|---|---|---|
| 7 of 1,000 | A silent connection was replaced only when no call waited on it. Patient lookups overlap, so it stayed in TCP's back-off long after a cut had healed. Its late replies then started the holding back. | Replace it if the kernel says that packets are lost. Its calls wait for the new one. Misses with the rows in reach fell from 54,400 to 38,600, and hedges from 1.23 million to 0.51. |
| About 7 of 9,000 | A client did not go round routers that lacked a shard if its own replica said that it was cut off. A reachable survivor served nothing, against promise 3. | On a detour, a node that answers is in reach. |
| 1 or 2 of 9,000 | A router that clients avoided kept such connections until it needed them, and then gave up on the shard at once. | Look for them on a timer, while a reply is owed. |
| 1 of 9,000 | Only three routers were a shard's last resorts. The one in reach was the fourth, and in doubt. | All are. |
| 1 of 9,000 | After a partial reply, the third router waited for the hedge budget while the second held the call. | A part frees the next try. |
| 1 of 14,000 | A router's part that came just after a short deadline counted as overload. | It does not, if the router waited for a shard in vain. |

The middle four were mended together, and their seeds were sorted by reading the traces. Together they took the misses from 36,500 to 36,300.
After the last, seeds 1 to 30,000 pass. Half of those had not been run before.

Replacing every silent connection was the first idea. It would fail a patient lookup whose only server is paused, so the kernel's word is needed.

**One rule of the judge was wrong.** It took any router under lease for a lease in reach. But a router that lacks a shard holds its calls, and a client cannot
tell that from silence without making every lookup wait. Such a router no longer counts. That changed one seed in 1,000.

**So was the old model.** It ran routers' engines as clients', whose first review comes at a quarter of the deadline. A router's comes at 5 ms. With
0.1% of packets lost and no other trouble, the true p99 is 5.1 to 6.2 ms over three seeds, and the mistake gave 4.4 to 4.5. So an earlier first
review in routers may be worth trying on a lossy network.

## Planted bugs

`experiments/read-seam/plant_read_bugs.py` runs 50 seeds, then 300, then 2,000. All 23 are caught. The 300 seeds of `make test` catch all but two, which `LeaseTest` covers.

| Bug | Seeds that fail | As |
|---|---|---|
| A doubted word is taken as given | 7 of 50 | Stale and not marked |
| A snapshot heeds no doubt | 2 of 50 | Stale and not marked |
| A lease outlasts the leader's wait | 1 of 300 | Stale and not marked |
| A lease needs no version | 32 of 2,000 | Stale and not marked |
| A lease needs no news of a drop | 7 of 2,000 | Stale and not marked |
| A router with no lease vouches | 7 of 50 | Stale and not marked |
| A router asks only if it is retained | 4 of 300 | Stale and not marked |
| A router does not pass the mark on | 3 of 50 | Stale and not marked |
| A part on nobody's word is not marked | 9 of 50 | Stale and not marked |
| A cached lookup asks nobody | 18 of 50 | Stale and not marked |
| A superseded reply passes as usual | 49 of 50 | No part was allowed |
| The healthy path lacks a reply | 30 of 50 | No part was allowed |
| An earlier opinion counts | 2 of 50 | Stale and not marked |
| Any second opinion vouches | 6 of 50 | Stale and not marked |
| An opinion's newer version is ignored | 2 of 50 | Stale and not marked |
| No second opinion is sought | 5 of 50 | Marked with a lease in reach |
| Only routers are asked for one | 1 of 50 | Marked with a lease in reach |
| Survivors are not believed | 13 of 50 | Not whole with its rows in reach |
| No way round routers that lack a shard | 2 of 300 | Not whole with its rows in reach |
| The first part is believed | 1 of 50 | Not whole with its rows in reach |
| A cut-off connection is kept | 2 of 300 | Not whole with its rows in reach |
| The warm version ignores the floor | Not counted | The version gate's own check |
| A stale answer is handed over | 22 of 50 | The version went back |
