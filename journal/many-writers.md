# Deltas without a base all apply, and each writer answers for itself

2027-01-10

**Problem.** A model tester ran eight writers of different IDs in one table, and 46 to 55% of their deltas were refused: the first to commit won.
Letting them all in breaks a guard that assumed one publisher. After a rollback a delta must name a base, but the first delta that did so lifted that for everyone.

## Applying them all

A draft was already sealed again when another table's publish came first, and it keeps its model's turn meanwhile. So a delta with no base now conflicts only with what replaces its table, as a rebuild already did.
Such deltas no longer wait for each other to begin. A long one cannot starve, since it keeps its turn. Any other draft waits only for those that began before it first asked, or a stream with no gap would keep it out.

A rebalance needs a moment with no draft open, so new deltas wait while one is asking.

Each delta that is overtaken is sealed twice. Nothing here was timed.

## Who is a writer

Only the last was built.

| Option | Verdict |
|---|---|
| The certificate | All writers of a local cluster, and most of one job, share one. |
| Every delta names a base until the next rebuild | A base conflicts with the other writers, so they would lose their deltas again. |
| The library remembers its last version, and sends it | No state in the catalog, but the command forgets between runs. |
| Every writer that has not named a base is refused, even one never seen | The safest. But a job that starts a process for each delta would need a base for ever. |
| The certificate and a name, which is by default the host for the command and the process for a library | **Chosen.** A model remembers its last 256, at 28 bytes each. Any other is held to the old rule. |

A base counts even if its publish is then refused. Beside several versions a second, the base is stale before the commit, and the writer could otherwise never get back in.
A writer's own later rebuild of a table stands for a base, as it did. Another's does not, and neither does its own delta to another table.

## Left

- A writer with no name that restarts, or moves to another host, is a new one. It is refused only if nobody has published the table since.
- A key that is tried again after an abort keeps its first base, so any other delta to its table refuses it. A scheduler may have run the next step elsewhere, and the retry would undo that.
  Only a writer with a name of its own, which has published nothing since, passes the others' deltas.
  At first that held only after an abort. An outside check killed a publisher, sent the next step, and retried within the 15 s for which the draft stays open: the retry joined it, and undid that step. Another attempt that joins a draft of one part is now held to the same rule.
  With several parts, each rank may call `begin` itself, so a rerun looks like a rank that is late. Holding those to the rule would refuse sound deltas beside any other writer. So they are held to half of it: a draft whose writer has a name no longer passes other deltas, once that writer has published and anyone begins it again. A late rank would undo that step too.
  Without a name, the same certificate's other job looks alike, which is in the known issues.

Keys have since got [a home outside the catalog](a-days-keys.md), and the simulation has writers with names.

## Five writers of 500 tables

[A tester](outside-check-of-0.3.0.md#limits-at-size) saw such a stream slow from five deltas a second to 0.4. It has several causes. With one row for each table in each delta, `keep_versions = 32`, `-O1` and a load of 60 on eight cores,
it fell from 1.2 a second to 0.1 within a minute, and after only 22 deltas. All servers together used a quarter of a core, so they were waiting, not computing.

| Cause | Evidence | Outcome |
|---|---|---|
| Uploads and seals run below lookups, and starve where other programs fill the cores | The writers' messages: replicas are left behind, one after another | As designed |
| A replica that is left behind asks its peers for a base. Each sampled 128 rows of every table in every retained version, on the thread that takes uploads, and so was left behind in turn. | `Copy::ShareIn` led the profile, with 7.8% of all servers' samples | A peer stops at the first base that has 99%, since the nearest come first. |
| Composing a delta asked, for each table, whether all its tables were patches | `IsFreeDelta`, 4.4% | Asked once |
| The leader encodes the whole catalog to see whether it has changed, and that has a record for each table of each retained version | About 17%. With no delta finishing, the leader still used 12% of a core. | Open |

With those two changes, a run at a load of 70 left no replica behind, and made 59 deltas in 45 s. But it still slowed from 2.8 a second to 0.4, and this time by computing. These are single runs, so only the CPU says much:

| ms of CPU for each delta | Deltas 1 to 14 | 22 to 28 | 45 to 51 | 55 to 59 |
|---|---|---|---|---|
| Three nodes | 290 | 680 | 1,046 | 1,530 |
| Controllers | 147 | 263 | 326 | 520 |

**The cost of a version grows with the tables times the retained versions,** here 16,000 and more. A node plans a sweep over all of them after each change (`Sweep::MakePlan`, `FindStates`; `Chain::LinkAt` alone has 9%),
and a retiring table lists the slots of its relatives to see which rows it may free (`IndexPage::ListSlots`, 9%). No one function is worth mending: each would have to look only at what changed, as would the leader's save. [The nodes' part has since shrunk](lighter-versions.md#five-writers-of-500-tables). The rest is open, and in the known issues.
