# A lease rests on the witnesses' own disks, and on a clock

2027-01-09

## The problem

[An unmarked answer is never stale](answers-in-doubt.md), because a command outwaits every lease. In one day, model testers broke that in eleven ways, one of which took only a partition during a drain.
Each had its own line to blame, but they were four mistakes:

| A lease rested on | So |
|---|---|
| What witnesses *knew*, while a leader goes by what they have *stored* | [Former witnesses vouched for ever](bugs/former-witnesses-vouch-for-ever.md), and [a crash revived a dropped model](bugs/crash-revives-dropped-model.md). |
| Who answered at the witnesses' addresses | [Empty disks](bugs/blank-witnesses-vouch.md) and [refused nodes](bugs/left-out-nodes-serve-unmarked.md) vouched. |
| A leader's having had proof once | It [vouched](bugs/leader-without-proof-vouches.md) and [confirmed](bugs/publish-confirmed-without-proof.md) without any. |
| A timer on one thread, by a clock that stops | [A stall](bugs/stall-stretches-lease.md) or [a suspension](bugs/suspended-machine-keeps-its-lease.md) stretched it. |

No simulation could see this. One ran real nodes and never read their health. The other checked marks, on modelled nodes.

## The rule

An answer is unmarked only for 3 s after its server *asked*, and most witnesses' *own disks* had *stored* nothing that it lacks. A leader that most witnesses have reported to within 2 s may speak for them.

`Gossip::LeaseEnd` computes that moment, and `LocalIdentity::health` compares it with `CLOCK_BOOTTIME` for each reply. `PauseWatch` and the `cut_off` flag are gone.
`LeaseChecker` asserts the promise every 50 ms of every simulated run, for publishes and removals, and for paused nodes too.

## Options

| Question | Option | Verdict |
|---|---|---|
| How do old witnesses learn that they are no longer a majority? | The change ends only once most of them *know* the joint catalog | Not built. It mends changes of witnesses alone, and a crash takes that knowledge back. |
| | A witness abstains while its record is ahead of its catalog | Chosen. The record is what a leader counts, so the two majorities always meet. |
| Ahead in what? | In anything | Rejected. Most saves change no answer, and a control plane that died in one would mark everything. |
| | In versions, removals or nodes, always | Rejected. Under continuous deltas a witness is ahead much of the time, so a node that has lost only the leader would flicker. |
| | In nodes always; in versions and removals only without a leader | Chosen. A leader hears of the leases that its witness gives, and outwaits them, but only for members, and only while it needs that vote. |
| How does it abstain? | By the existing `in_doubt` | Rejected. Readiness reads that too, so a node that restarted in such an outage would never be ready. |
| | By a field of its own | Chosen. An older node ignores it, so the rule holds only once all are upgraded. |
| Should peers' leases end some time after a leader's last word? | Yes | Rejected. Every answer of a long outage would be marked, and a second etcd defeats it. |
| What does a refused node do? | Falls silent | Rejected. A wrong etcd would stop all reads. |
| | Serves with a mark | Chosen. It falls silent only if its cluster's heir has both the leader and one of its seeds. |
| Which clock? | `Now()` becomes `CLOCK_BOOTTIME` | Rejected. Timers and deadlines would leave the clock that the kernel's waits use. |
| | A second clock, for leases alone | Chosen. The simulated one runs a day ahead, so that a mix-up shows. |

## The same mistake elsewhere

Reading with the rule in hand found seven more, none of which a tester had shown:

- A peer's word was dated from its arrival, and not from the question.
- A leader's word counted though the catalog that came with it was not taken.
- A node that the catalog did not list had a lease, and nobody waited for it.
- The leader's own etcd lease stood still in a suspension.
- A leader without proof gave views with no mark, to readers whose seeds had all gone.
- A new leader counted an earlier one's leases from its own election. With a second etcd, the witnesses may leave that one much later. It now also counts from its proof.
- A router could be forgotten with 2 s of its lease left.

## What went wrong

The wait for a rival leader first began at any first save, the blank one before `init` included. An older test of a first publish then took 4.2 s where it allows 3.75. A blank catalog has no witnesses, and so no rival.

## Costs

- Answers are marked while half of the witnesses are away, also beside a leader. They are marked too if the control plane dies between a publish's reaching the witnesses and its coming into force, until it returns.
- A node reads the clock twice for each call, as it did. A router reads it twice more.
- After an election that is slow to get proof, a silent node holds the first publish up until 5.25 s after that proof.
- Nodes store each command's catalog at once. `forget` takes up to 4.25 s after its node has stopped.
- Two fields are appended to `CatalogNews`. No format changes.

[Each rule has been undone](undoing-each-rule.md), to see a test fail. The margin between a lease's end and a publish's return is 100 ms, as it was before this rule, and an assertion now names it.

One rolling upgrade on a crowded machine gave 41 needless marks, as its leader lost its lease in etcd. It was not traced. The first cost above would explain it, if that leader was in the middle of a save.

[Nodes whose loss was accepted](histories-that-look-alike.md) can still vouch for each other.
