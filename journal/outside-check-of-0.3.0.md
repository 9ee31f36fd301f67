# Flights, lanes and online deltas, tried from outside

2027-01-10. A model that wrote none of these features used them on local clusters, and judged what clients got. It did write [the guard against reruns](rerun-deltas.md), which nobody else has tried since.
Most runs shared eight cores with compilers, at a load of 40 to 200. So they show correctness, and no speed. The code was still changing, and each run names its build.

**No run had a wrong row, a version that went back, a stale answer without its mark, or a lost version.** Two kinds of lookup failed that need not have.

## What failed

| Finding | Evidence | Outcome |
|---|---|---|
| On full processors, a new client's first lookups fail, and the error blames the nodes | The checker, seed 7101: 24 owed lookups failed, and one reader had no answer for 24 s. Seed 7103: 4. In the windows that were read, only readers that keep making clients failed. Seeds 7101 and 7102 passed on cores of their own. | Eased, and listed. See below. |
| A lookup that is in flight when its whole lane dies or pauses waits out its deadline, though other lanes have the rows | Each client of that lane lost one lookup of 3 s. So did 0.2.0's. | Fixed in `4f7022f9`, with scripted tests. This run was not repeated. |

The first comes from [the handshakes' low priority](upkeep-below-lookups.md), which 0.2.0's clients did not have. I first took it for a fault in leaving a router that is cut off, but it shows with no fault at all:
the slowest lookup took 0.78 s, against 0.2.0's 0.04. These are new clients on `auto`, with six lookups of 3 s each, while one router is cut off from the nodes and another is isolated:

| Build | Failed or partial |
|---|---|
| `be5d9c99`, and 0.2.0 beside it | 3 of 66, and 0 of 180 |
| The same, with the whole client at nice 10 | 0 of 156, and 0 of 324 |
| With the new rules for overload; with handshakes at the client's own priority until `Connect` returns; 0.2.0 | 4 of 60; 1 of 84; 0 of 138 |

Dials that followed `Connect` were still of low priority. [None of a client's is now](pacing-dials.md#a-client-keeps-its-priority).

## What held

| Promise | How it was tried | Build |
|---|---|---|
| The five, through every fault | The checker on a split plan, twice: 193 faults and 429,000 lookups. On whole lanes: 36 faults and 304,000. With `--online`: 45 and 201,000. | `be5d9c99`; the last two at `a94829e0` with the new rules for overload |
| Caches that are told of changes stay exact | Three writers of small deltas and deletes, rollbacks and rebalances, while servers were killed, paused, stopped and wiped. Four readers, three of them about 90% cached, recorded every row. Six runs had 501 versions, 103 faults and 334,000 lookups, and none failed. | From `3162618b` on |
| A shorter grace leaves nothing stale | Two of those runs, of 127 versions, with the new servers and older clients. Deltas took seconds there, so this shows little. | A build that was then withheld: with it, simulation seed 29 has a restarted node vouch for an old version |
| A rolling upgrade from 0.2.0 fails no lookup | `shuffled`, `nodes-first`, `clients-first` and `plain-clients-first`: 432,000 lookups | `be5d9c99` |
| `--min-copies 3` | With one replica dead, it parked a copy. Then everything was killed, and the two replicas that had it were wiped. The version was served. 0, 1 and 4 are refused. Its refusal for want of a node was not tried. | `be5d9c99` |
| `rollback --table` | A table that was dropped or reshaped came back, and the others and the metadata stayed. Refused: an unknown or newer table, a held version, another plan, and a key used for another table. | `be5d9c99` |
| `keep-versions --every --for` | Seven bad settings are refused. Kept versions outlast a restart of everything. The cap of 64 was not reached. | `be5d9c99` |
| Whole lanes | A lane was wiped whole, and refilled. The first was removed while dead. One was added while the leader was killed. One node alone served, with the mark. Clients of 0.2.0 read throughout. | `a94829e0` |
| Overload | Under a flood, 225 of 225 patient lookups in the same client were answered. None was refused afterwards, or beside a silent shard. | The new rules |
| `sheaf slow` | It counted all 1,448 lookups, and named the shard that stalled, with 99%. Its p99 was 171 ms, against the caller's 152. It answers with every router and controller dead. | `a94829e0` |

## Limits at size

| Limit | Result |
|---|---|
| The eight checks of growth, and their controls | All pass. |
| 500 tables, `keep_versions = 32`, five writers | No node was killed. In 256 MiB, with up to 41 versions, the peak was 181 MiB. In 160 MiB it was 122. Each run had one delta refused for room. An earlier tester's peak of 233 was not reproduced. |
| `--diff` | 0.26 s of CPU for 250 tables, and 1.00 s for 1,000 |
| A lookup of 256 MB | The ranker had 69 MiB before it and after closing. |
| Labels of dropped tables | Three models of 300 tables in turn each got all 256. |

That run of 500 tables slowed from five deltas a second to one in two or three, as versions and layers piled up. The cause was not sought.

## Tests that changed

These were read, and not run. For the old engine's tests, only the porter's list was read.

| Change | Verdict |
|---|---|
| The guarantees, when they moved | One sentence on a floor that is ahead of the news was lost, with the time to ask every node. Two clauses on `exit()` and descriptors were too. All are back. |
| A publish no longer outwaits one restarted witness's leases | Sound. A lease came from most witnesses, so from one that remembers it, and that one has reported since it learnt of the version. The test now has two forget, and a new one has one. |
| PyTorch's expected failures became tests | Stricter. The one that remains is narrower. |
| A cache's slot may take 8 more bytes | It follows the design. The manual's figure for each row rose from 14 bytes to 28. |
| The tests of sizing pass `--no-deltas` | As strict for the old size. But nodes of the default size now refuse a third rebuild in a row without `--retire-early`, where 0.2.0's took it. |
| The simulation lets a retained version lose whole lanes | As strict: each deleted copy needs a full set of twins. |
| The old engine's tests, on flights | The same numbers, but for three that moved by 1 ms or less, and overloads that are 30 ms late, not 20. Ten cases failed, and came back unchanged with the new rules for overload. Weaker: a silent peer may hurry dials more than once, and the halves on servers that report queues are gone. |
| Readers earn idle links to wide shards | Weaker, as designed. `MomentsOfLag…` still bounds the dials after every lookup. |
| The online trainer's tests, against slow machines | About as strict. A held version is now shown not to be retiring, where a later one was seen to retire. |
| A patient lookup of a silent shard is watched for 15 s, not 10 | The same bound of 200 ms, but it now avoids the 1.5 s after a link is replaced, in which that bound does not hold. |
| The window on late replies closes after 450 ms of them, not 150 | Weaker, by the new rule that a burst of a third of a second holds nothing back. |
| `SheafRankersSlow` is ignored in the test of quiet alerts | As `SheafLookupsSlow` was. |

## After the last fixes

The author of the rules for overload ran the checker twice more, on the code of `e57ae031`: for 150 s on a split plan with rollouts, and for 130 s on whole lanes. Both kept every promise.

That author also changed three tests, which another model read and found as strict. `verify` now holds its version, so its test shows that, and no test reaches its fall-back to a later version. The test of exported metrics waits for a client's first report.
The test of kept connections keeps each alive, since an ID can be used again once its connection has gone.

That model then tried the guard against reruns, and checkpointed lookups, for ten minutes. Partial reruns, copies, rebuilds, rollbacks, a restart and eight writers held, as did `submit`, `map`, nested pools and asyncio.
Three things did not, and have since been fixed, [the reruns](rerun-deltas.md#each-table-has-its-own-time) and [the worker](never-looking-up-twice.md#a-worker-or-a-health-check):

- An unsealed delta that was sent by `--table`, and later whole, undid a delta in between.
- An old delta passed after a `--diff` had saved the last rebuild's rows again.
- A worker that has looked up the same batch outside any region gets later rows by three more ways than a queue.

## Erasure and the mirror

A model that wrote neither ran random deltas, diffs, rebuilds, drafts, holds, rollbacks, drops, rebalances, erasures and lifts against a reference, with a following mirror and three cached readers.
Five runs made 607 versions and 84,000 lookups, and three of them had kills, pauses and wipes. No lookup failed, or had other rows than its version's. The reference was wrong about promotions in two runs, and was mended. Only the last two runs' mirror carried the erased IDs.

Trying the commands one by one found more. Their authors mended all of these but the last, and [the retry](rerun-deltas.md#what-is-left) only in part:

- An erasure stopped at a dropped successor, a lift undid a successor's own erasure, and dropping a model forgot its list in silence.
- After a fail-over, the copy took a retry that undid a later delta, and a delta for rows that the source had rolled back.
- Erasing from a model that has taken over, whose successor is still a copy, says to repeat it, which does not help.

## The outside cases, again

Over 400 of the 457 were run, at `13e7dd59` and `2152a134`. Two found bugs: [a killed delta's retry](many-writers.md#left) undid the next step, and [60 clients in one process](pacing-dials.md#a-client-keeps-its-priority) waited for one thread.
Two more expect `sheaf plan` to leave room for rebuild after rebuild, which now takes `--no-deltas`, and pass with it.
