# Every answer says whether it may be stale

Date: 2027-01-08

## The problem

A server that is cut off cannot tell whether the rest have published without it, or are dead. If they are dead it must answer.
So readers sought second opinions, and each fix left a remainder: [a lone survivor](bugs/limited-caller-stale.md),
[a server that has just healed](bugs/old-doubt-hides-healthy-replicas.md), [one that is late](bugs/doubted-word-wins-before-deadline.md),
[a drop](bugs/drop-gets-no-second-opinion.md). In all of them the engine knew that it had only a doubted word, and did not tell its caller.
Only gRPC had a mark, which it took from the router's health when the reply was sent.

The promise had exceptions to match, and the outside checker had 150 lines that worked out which node might have missed a publish.

## The rule

An answer is `in_doubt` unless a server under lease confirmed its version after the lookup began. After a publish, drop or discard
returns, a lookup heeds it, fails, or is marked. Second opinions now only make marks rarer.

| Question | Chosen | Rejected |
|---|---|---|
| What does a survivor do? | It answers, marked. | Refusing breaks promise 3. More second opinions cannot help a reader that reaches nobody else. |
| How does the mark cross a router? | In an unused word of the reply's header, with three values: confirmed, in doubt, and "see my health", which nodes and older routers send. | A flag: running clients refuse one that they do not know. Health alone: it is set every 50 ms and lasts a second, so it is wrong in both directions. |
| A partial answer that no server contributed to? | Marked, since its number may be old. | The exception that the promise had for it. |
| `Describe()`? | The mark of a lookup of no IDs, for snapshots too. | The health of whoever sent the view: a healthy router with no lease is a poll behind. |
| gRPC's list of models? | Unmarked under the router's lease, or once a sound node has answered for each model. It waits 0.5 s at most. | Marking whenever the lease is absent would mark in a healthy cut-over. |
| `export`, `explain`, `verify`? | They warn, say so in JSON, and succeed. | Failing would deny a backup when only survivors are left. |
| C? | A field at the end of `sheaf_outcome`, whose size the caller passes. | The padding after `complete`, which an older library leaves unset. |
| C++? | A new ABI tag, now also on `InMemoryClient::Make`, so old programs fail to link. | Keeping the layout: `VersionInfo` and `ClientMetrics` are returned by value and have no room. Only C was promised. |

No message was added to a lookup. Nothing was timed.

## What went wrong

- **Restarted witnesses vouched for each other.** I assumed that a node's health was right, and only needed carrying. Then the checker put
  etcd and most disks back to a snapshot. The leader awaited the one witness that knew better, but the others formed a majority by
  gossip, and 126 stale answers were unmarked in the first run. A restarted witness now counts towards a lease only once it has had one,
  or if all answer. The price: after a cold start with a witness dead, every answer is marked until it returns or its loss is accepted.
  Waiting for a *leader's* word instead was rejected, since with no controller no witness would ever count again.
- **Padding was copied out.** `sheaf_outcome` now ends in seven bytes of it. The last release's own C test, run against the new library, found
  garbage where a later header's field would be. Today's test had passed.
- **A router read its news before its lease.** Gaining the lease between the two would confirm a replaced version. This was found by reading, and no test shows it.
  The same goes for a node that heals between reading a view and sending it.
- **A router denied a new model on a cut-off node's word,** for a second after its lease ended. An existing test met that once the list's mark came earlier.
- **The checker was wrong twice.** It owed answers for a model that did not exist, which servers in doubt rightly refuse to deny. And after a
  stamped restore it put back an etcd from before, which is the parent cluster's. The nodes were named as foreign, as designed, but the controllers also passed the lead round every few seconds.
- **A planted bug was missed** because its one-line patch matched a twin of that line. Every hunk now occurs once in its file.

## Runs

All on one machine, at `-O1`, with `--busy` and load averages up to 230. These three came after the last fix, and broke no rule.

| Options | Faults | Disasters | Answers | Marked, with rows | Stale or removed, all marked | In full health, none with rows marked |
|---|---|---|---|---|---|---|
| `--rollouts --sick --drills` | 254 | each of 8 | 675,741 | 13,852 | 1,447 | 114,648 |
| `--shards 10` | 200 | each of 8 | 435,993 | 14,187 | 109 | 34,889 |
| `--split --model ctr` | 209 | 3 of each cold start and restore | 263,577 | 14,383 | 458 | 22,750 |

So about 95% of the marked answers were current. Random faults alone hardly test the mark: an earlier run of 294 gave one stale answer in 588,123,
because running readers have floors. Hence the drill with stale survivors and new clients.

A round of the live operations marked no answer with rows, of 64,298. Nor did `gusty`, scaled down to 4 shards, in 5,934 requests and 334 faults.

Six new planted bugs were each caught in their first run: a router that drops the mark, unmarked snapshots, marked cached rows, restarted witnesses that give leases,
and a cold start that keeps its numbers or takes a majority for proof. So were four older ones whose rules or disasters had changed. The other 18 were not run again.
