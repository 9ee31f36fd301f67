# A stricter simulation

2027-01-07

A model added rules and workload until seeds noticed each fix being taken out. The mutants are in `experiments/simulation-mutants`.

| Taken out | Seeds that fail | What it took |
|---|---|---|
| The gate, for released copies | 8 of 100 | A last step that leaves the only copy on a returning node. With a leader up only 1 of 600 failed, so most runs now kill the controllers for it. |
| The gate, for retired copies | 12 of 100 | The same step, and a rule for retired copies |
| The order of commands | 3 of 100 | Commands that are often late, and a pin soon after an unpin |
| A command's record | 1 of 500 | A drop excuses only the versions before it |
| "Unknown" for a command that may yet be saved | 12 of 100 | The client's protocol in place of one try |
| A refused drop's harmlessness | 1 of 400, and a broken invariant | Drops without `--force` |
| Keys outliving a drop | 2 of 100 | Reruns of published keys, and no excuse for that model |
| A base must have been served | 1 of 500 | Bases from all numbers |
| A change since the base conflicts | 3 of 200 | A rule |
| Awaiting every witness after an erased etcd | 4 of 100 | Nothing |
| Failed reads may pass | 92 of 100 | Nothing |
| A fetch builds on other copies | 3 of 200 | The comparison of memory |
| A load shares rows | 1 of 400 | The same |
| The order of a part's attempts | 7 of 100 | A late copy of the first finish, and a pause before the commit |
| A rollback's own metadata | 0 of 400 | Not caught then, although publishers roll back to a version whose rows they have repeated. It took [a last step](planted-bugs.md). |

## Two seeds that failed

3000509 and 3001648 failed before 5cc4925, with a draft abandoned on a healed cluster. The curator repeated an overtaken command for ever, and each refusal moved the guess of the leader that all callers shared.
A trace of the first shows the publisher sending 131 of 133 calls to one standby. That commit stopped the repeats. Each call now goes round the controllers by itself, as a real client's does.

## Three more, of the first 10,000

**627** was a fault of the harness. It reported that a node had served a copy that was not on its disk. A full disk frees retired copies before it can store the catalog that retires them,
since only that makes room. The checker had judged the deletion by the stored catalog, in which the version was still retained. Since 4b63b6b it also takes the records of the catalog that the node acts on.
The deletion must still pass the rule for retired copies.

**5517** was one too. A replica seemed to refill into 5,248 bytes what had fitted in 768. All three replicas had 5,248, before the wipe as well.
The harness read the status of the first controller that believed it led. That one was paused and deposed, and its figures were from before version 2. It woke and stepped down 74 ms before the second reading, which so came from the real leader.
The first guess was a shard with no rows, as in seed 969, but it had 17 in one version and 104 in the other.
The harness now takes no status from a paused controller (`Simulation.TakesNoStatusFromAPausedController`). The bound is unchanged, and the wait for full replication can no longer end on such a controller's word either.

**2374** was [a bug in repair](bugs/repair-from-peer-without-base.md).

## A version that no save listed

3000275 was a fault of the harness: a publisher "was told of version 1, which no node knows as its own". During a slow save the leader published that version and then dropped its model, as asked.
The next save held both, and three of four disks had it when the publisher was told. The checker allowed a drop to take a version unseen, but looked for its key among the saved versions.
It now looks among the saved outcomes. The key and the number must still match, and the drop must still come after.

## A blackout that wiped the last record

2000869 was a fault of the harness: a draft's serial was free again. Five saves were on two of three witnesses. One of those went back to an old disk as etcd was erased, and the leader rightly awaited the other.
Then the blackout wiped that one. Nothing was left that knew of the saves, which is [a stated limit](../docs/operate/recovery.md#limits). The faults kept to one node's disk for that reason, and the blackout did not.
It now spares a disk in just that case, which came up once in 4,000 seeds (`Simulation.ABlackoutSparesTheLastRecordOfASave`). No rule changed.

## Wrong guesses

- A deletion was first noticed by the disk's shrinking. One that frees room can bring back the witness's reserve, so the disk grows.
- A restarted replica was first held to its leanest peer's memory, and 15 of 7,500 seeds failed. In those that we read, the same rows had been published twice, which a fetch can share and a seal does not.
- Seed 969 then grew from 768 to 1,152 bytes at a restart. Its shard had no row at all, and a load gives each empty table a header of its own. The rule now allows a restart to take that much in all. At first it added the headers to every bound, and a model reviewer found that this widened 36% of the comparisons, none of which needed it.

## A lead

If reads fail at a start, a node can fetch one version anew and later load another from the old files. The two then share nothing, and that replica needed twice its peers' memory until one retired.
Sizing for whole copies of the kept versions covers that, so it was left.
