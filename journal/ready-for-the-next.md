# Ready means that the next may be restarted

2027-01-08

## The problem

`/ready` said that a node held the current version. An orchestrator takes it to mean that the next process may be stopped, and asks nothing else. On real
clusters, a rollout onto empty disks that waited for it destroyed a pinned version. One in which names led to old addresses for 20 s failed lookups while every
node was ready.

## Options

| Option | Why not |
|---|---|
| Answer `/ready` with `safe-to-stop` | A shard's last replica would be unready, and an orchestrator would take its name away. It also needs a leader. |
| Have the leader judge each node | A cold start with no leader would never come up, nor would new nodes under an older leader. Controllers may be barred from calling nodes. |
| Wait a fixed time, as `minReadySeconds` does | 35 s for each of 540 nodes is over five hours, and no time is enough for a copy. |
| The node asks its peers | Built. |

On a local cluster with one small table, a restart until ready now takes 0.4 s for a node and 0.1 s for a router.

## Reachable

A node already called its own address, and using that would have passed the test with stale names. But a pod has its own name in `/etc/hosts` (no pods were run for this), so it
reaches itself while everyone else still gets the old address. So up to three peers call it back. They are of its own role: if a firewall parts two controllers, the question does not
arrive either, and silence is no verdict. With no verdict, its own call decides, or one from another server.

An address that is reachable must also be known. When two routers moved in turn, each was ready in 0.4 s, and a client that had not yet polled for the
view took 450 ms over one lookup. So a server that has moved waits two polling periods after the catalog has its address.

## Caught up

- **What nobody can supply is excused,** or one lost version would stop every rollout. A peer that says so is believed at once. A silent peer may be cut off only from this
  node, so it is excused when the leader has not heard it for `replace_after_s`, as in `safe-to-stop`. Those verdicts are kept until the peer says otherwise. If they were not, each restart
  of a peer, or each election, would make ready nodes flap.
- **Drafts.** Waiting for every open draft to end would hold a rollout for hours, and a cold start for good, since then every holder has lost the rows. Nodes are not told of parts until the commit. So the node asks its
  peers which uploads they have had from the first message, and replays the finished ones, with the messages that sealing already used.
- **No flapping.** A publish need not wait for a slow third replica, which was then unready until it had the version. Now a version whose draft a ready node has seen counts against it only if the copy fails.
- **The last one.** A node that lost the leader and the witnesses was unready after 10 s. It cannot tell that from being the last survivor, so it now stays ready, and its answers are marked.
  A node that *starts* alone is still not ready, since it may be on an old disk.

## What was wrong at first

A test that rolled three nodes onto empty disks, in about a second, ended with a cluster that could not publish. The nodes had their rows back sooner than the leader replaced their old disks
as witnesses, so the third restart took the last of them. Nobody had listed that among the things that a restart loses. A node now waits for that too.
The first form of that rule would have waited for good once most witnesses were gone, so the leader says when they are.

Random rollouts of real clusters under checked lookups, and a second reading, found three more. None lost a row.

- **A rollout made a cold start.** A leader that was killed and restarted was ready in 0.1 s, as a standby to its own lease. The next node restarted within the 2 s election, and so had not
  [caught up](cold-starts.md). In a whole cluster that only moved the numbers. Beside a dead zone it stopped publishing, in both runs of one seed. A controller now waits until a leader has taken over.
  Making every witness wait for a leader would also have done, but then no cold start comes up without one.
- **A wiped witness gave a leader 5 s to appear.** With none, a rollout onto empty disks used up a witness every 5 s. The timer is deleted: only a leader's word ends the wait, and one that has lacked proof for `replace_after_s` gives it.
  So a rollout stalls without a leader. One that goes on while a cold start awaits a dead witness can still use up the others.
- **A draft that was being sealed** was neither a version nor an open draft to the list of absent peers. After a cold start without a witness, no draft ends, so its other holders waited for ever.

## What cannot be told apart

- A name that resolves only for ready pods looks like one whose absence is still cached. The orchestrator must publish addresses before they are ready.
- The first of some pods that start in order looks like a stale node that starts alone. The orchestrator must start them together.
- The last survivor under a new leader looks like a stale node beside a restored etcd. Letting it be ready after `replace_after_s` takes one line, and was tried. It fails
  `ALeaderOnARestoredEtcdDoesNotMakeAStaleNodeReady`, so such a node stays unready, and serves marked answers.
- A reader whose own resolver is staler than all three peers' is not seen. Advertising IP addresses avoids that.
