# What breaks first as the cluster grows

The expected order was the catalog, then etcd, then herds at cut-over. From 45 x 3 to 180 x 3, etcd's idle load did not
move and the controllers' CPU for a publish went from 0.13 s to 0.5 s. What broke was setting up connections. The first three
sections are from one machine, which exaggerates it, since every handshake competes with the controllers for the same cores.
On 183 machines the 549 nodes form a cluster in 3 s, and a rebalance takes 16 s.

## 1. A rebalance

One replica of each shard sends to every node: 180 x 540 TLS connections. With the servers on 12 cores, four rebalances
out of four failed. Twice no controller could keep the lead, and twice live nodes were taken for dead. A publish that
makes the same plan needs 540 connections, and took 1.8 s at a tenth of the rows.

Senders now work on four nodes at a time, a change made for the same failure at 60 x 3. It spreads the handshakes
without removing any. With that, and handshakes of 2 ms instead of 6, one rebalance at 180 x 3 on 12 cores took 26 s for
a twentieth of the rows, with no election and no retry. The time is nearly all connections, so the benchmark still loads
a local cluster of that size with a second publish. Passing rows on from replica to replica would cut the connections to
a third; it is not built.

That run showed that nothing closed the connections afterwards: idle ones were swept only at a client's next call. A
timer does it now. At 60 x 3 that timer then spent 0.8 core-seconds closing 10,800 connections in one burst, a minute
later, so a sender also closes its own when it goes quiet, at a random moment. And each retry of a part had been a new
upload, so its rows were stored, and reserved memory, once more. Scanning the same copy gives the same messages, so a
retry now keeps the upload's name and holders drop what they have. A new sender still starts a new upload.

## 2. Forming a cluster on too few cores

On four cores shared with other work, 540 new nodes went through five leaders in three minutes and never formed a
cluster. On two quiet cores there was no election within 35 s. With 32 cores they start.

The guess was a storm that feeds itself: a node with no leader gossips every second, a call that times out loses its
connection, and the next round pays for a new handshake. So gossip was made to back off to 16 s while no peer answered
(`experiments/growth/gossip-back-off.patch`).

| Within 35 s | As it is | With the back-off |
|---|---|---|
| Two cores | No election, no cluster | One election, no cluster |
| One core | No election, no cluster | No election, no cluster |

That is no cure, and it would slow recovery without controllers, so it was left out.

A profile of the two cores then showed 88% of their time in the nodes' control threads, nearly all of it in TLS handshakes.
The guess had the right storm, but too small a part of it. Three things fed it, and were removed in turn (180 x 3 with TLS
on two cores that other work shared, one run each, while a handshake still cost about 6 ms):

| Change | Result |
|---|---|
| None | No cluster; no controller kept the lead |
| A call that times out keeps its connection if the peer's kernel has acknowledged every byte, for up to 10 s. Before, a slow peer lost it even in mid-handshake, so no handshake ever paid off. | A leader after 16 s. In a second run it lost its lease 9 s later, and the processes had 15,500 sockets open. No cluster in 45 s. |
| Also: gossip keeps to the same strangers for 30 s, instead of dialling four new ones a round. And `cluster up` starts 24 processes a core at a time, the control plane first. | Up in 28 s, and in 19 s from existing disks. With the leader killed, healthy again in 24 s, after two elections. |

The last two went in together, so their shares are not known. The waves do nothing for a killed leader, nor on separate
machines. Backing off by time, as first tried, trades healing after a cut against load; asking the kernel tells the two
cases apart, since a cut leaves bytes unacknowledged.

## 3. Many clients connecting at once

The first try at 2,500 rankers in one process ran out of open files. Split over five processes, they needed about 28 s
to connect and warm up against four routers. With cheaper handshakes they are ready within 20 s.

A version then took 5.4 to 6.7 s to reach them all at 2 requests/s each, which looked like a herd at the cut-over. It is
the load generator's arithmetic: the longest of 2,500 exponential gaps of 0.5 s averages 4.2 s, and the publish itself
returned in under 2 s. At 4 requests/s each it took 3.8 s. Evenly spaced requests would have met the target at 2, but
would be an easier workload, so both figures are reported.

The publish is the only part that Sheaf controls. We suspected the cache fill, and a first delta that is slower than later
ones. It is neither: on 60 x 3 and 8 cores, five deltas took 0.53 to 0.63 s on an idle cluster and 1.66 to 1.71 s beside a mere
50 requests/s, and with full caches the publisher heard within 0.2 s of the commit. (Other work on the disk stretched some
deltas to 4 s in either case.) The difference is the catalog's pacing, which costs 2 ms for each node on a machine in each of
four rounds, and is in force for 2 s after a lookup. It protects the gate in cut-overs, and matters only where very many nodes
share a machine, so it stays. With 15 nodes a machine, 60 x 3 at `d676a10` met the target at 2 requests/s: six deltas returned in
0.6 to 0.8 s, and reached 2,508 rankers in 4.3 to 4.9 s. On 180 x 3 a delta takes about 1.7 s, and the target is missed at that rate.

A first try on those machines gave the rankers 10 s to connect and warm up. Four of twelve generators were not ready, and the
others missed up to 5% of requests, with the worst moments in the first 7 s. The reported runs gave them 30 s.

## 4. Separate machines

**Nothing started.** The controllers reported only `etcd: Deadline Exceeded`, beside a healthy etcd. The machines knew each
other from `/etc/hosts` and had no DNS server, and gRPC's own resolver gave no address within a call's timeout. The
emulated hosts use numeric addresses, and so had hidden it. `sheaf` now selects the system's resolver. On three such machines
the old program elected no leader and the new one did; no test in the repository covers it.

**Where the 12 ms go.** The first runs settled on a deadline of 100 ms, because the bare messages took 12 ms at the median. A
second look, on 22 to 121 machines at `33abf04`, took that apart. One byte's round trip is 2 to 3 ms. A reply of 260 KB makes
it 4.3 ms, and 60 messages to 20 machines make it 6.5 ms. A routed lookup needs both of the last two, so it cannot meet 12 ms.
A direct one has a chance, so we tried these:

| Idea | Test | Result |
|---|---|---|
| BBR paces the messages, or restarts slowly | Reno, with no slow start after idle; bare, 60 messages | p50 7.0 and 6.7 ms, against 6.8 and 7.5. Within the noise; we kept Reno. |
| Pure ACKs and bytes | The same 60 messages with 1 ID each, instead of 47 | 5.4 ms against 6.3. It is the messages that cost. ACKs were not tested apart. |
| Fewer machines a request | 60 messages to 20, 10 and 6 machines | 6.3, 5.2 and 4.7 ms. So a machine's nodes now ask for consecutive shards, which are of one lane: about 27 machines a request, by count. The leader's own dealing spreads a lane over all machines. |
| Cold tunnels | A stream of small messages beside the requests | Worse: 9.1 ms against 6.5, though a lone round trip falls from 2.9 to 1.6 ms when it is repeated 3,000 times a second. |
| Sleeping cores | A loop of idle priority on every core | Much worse: 48% on time against 90 to 92%. |
| Larger routers | A look at the threads of one with eight cores | Its traffic seems to pass through single threads of the tunnel, so we used more routers of three cores. The sizes were not compared. |
| Busy hosts | Leave out the machines with the most stolen time, which was 10 to 40% on about one in ten | **The largest gain.** Bare: from 92-95% within 12 ms to 98%. |
| The hedge budget runs out at 12 ms, so hedge later as it empties | Half of 12 rankers patched, then the other half | None: 94.2% on time against 94.7%, and 91.1% against 90.7% at twice the rate. Dropped. |

The best result was a full run with one zone on 45 chosen machines: p50 5.2 ms and 96.1% on time. Five of its eight rankers'
machines had 99.3 to 99.8%, and two had under 88%. A quarter of an hour later, other machines gave 94 to 95%, and an hour later
the cluster of 256 gave 72%, where the bare network had 79%. The hosts' load changes within minutes, so a choice of machines
does not last. On that cluster a second choice, by stolen time in five minutes of runs, made 50 ms pass in a full run; with the
first choice, by a bare probe of 15 s, even probes failed there above 600 requests/s.

**Wrong answers that were the driver's.** One rehearsal counted 132 answers on a machine as `unknown_version`. Its publish had
outlasted the time allowed for it, so the rankers were told to expect the version before. The driver now reports that.

**A new client hedged nearly everything on a slow network.** It started from a mean latency of 1 ms, learned over hundreds of
calls, and had 64 hedges in hand. In a first probe at 3 requests/s a ranker, there were 1.9 hedges a call; later probes sat
at the budget's 3%. The starting guess now weighs as much as eight calls. That first probe was not repeated.

**Many rankers beyond the max rate collapse.** 2,505 rankers offered 5,010 requests/s, where 3,000 passed the gate. With a deadline
of 1 s only 2,300 a second were on time, though an offered 3,600 had given 3,500 within 100 ms. Routers refused almost nothing,
and used nearly twice the CPU. The clients' hedges [multiplied the load](quiet-clients-overload.md).

**A ranker that loses its zone's routers.** A client keeps three routers, all from its own zone if that has three. When the zone's
servers were cut off, it hung up after 1 s and dialled the next three of the same zone, each with a timeout of 5 s. Those rankers
had no answers for about 7 s, and the run had 95.7% on time. We then patched the clients, at `33abf04`, to keep a fourth
router connected, from another zone. The cut cost about 200 requests in 0.4 s instead of 4,200, but both such runs still missed
the gate, at 98.0% and 98.1%. In the first, two machines that lost 39% and 45% of their time to their hosts held the last two
replicas of the same shards. They were replaced for the second, in which others lost as much, and 1.3% missed even before the cut.

**A full publish plans for the last traffic, whatever it was.** After the run with requests of 4 IDs, the next publish chose
a plan on which ordinary requests had a fan-out of 115. `--lanes` guards against that.

For fan-out, see `lanes-against-plain-hashing.md`.

## 5. Growth

At `4ad8966`, over 48, 93 and 183 shard machines with 3, 6 and 12 routers, probes passed at 1,300, 2,100 and 1,600 requests/s:
four times the machines gave 1.2 times the rate.

| Suspect | Test | Result |
|---|---|---|
| The network's total capacity | Four small clusters at once, which share nothing else | No. Their bare messages passed at 1,700 requests/s in all, on the same 60 machines where one large cluster's failed at 1,000. |
| Sheaf: a fan-out of 59 instead of 45, and no merging | The same shards, lanes and routers over 3, 6 and 12 shard machines | A small part. The rate grew 3.6 times, and a router's CPU for a request by about a fifth. |
| The number of machines that a router calls | One bare router sends the same 45 messages to 15 machines, or to 45 | **Yes.** At 250 requests/s its p99 went from 30 to 239 ms, with six of its eight cores idle. |

So the cause is outside Sheaf. We did not find out why the tunnels behave so; the shard machines' CPU for a bare request
doubled too, which suggests that messages to one machine share work. One zone by itself gave Sheaf 2.4 times the rate, not 1.2,
so the cluster of 211 lost something more, which we could not isolate at a third of its size.

**Merging is the remedy that Sheaf has.** A batch's window was fixed at about 1 ms, so on a network with round trips of 10 ms
almost nothing merged. Ten times that window raised the highest passing probe from 4,000 to 6,000 requests/s on 12 shard
machines, and from 1,000 to 1,800 on 60. It even lowered the median at 3,600 requests/s, from 30 to 16 ms. The window now
follows the time that batches take. On another set of 12 machines that passed at 4,800.

**The repeat grew 4.0 times** on the small machines, at `ade52a0`; `scaling-at-d8e12f5.md` has the figures. Four things had changed, and
we did not separate them: that window, a machine's shards being of one lane, twice the routers with fewer cores each, and leaving
out the busiest hosts. The smallest cluster also got slower, 1,100 requests/s against 1,300, which helps the ratio.

**Bursts in cut-overs.** On 10 to 37 machines at `33abf04`, with 45 nodes a machine, 13 of 17 full runs failed, nine of them
only in cut-overs. The misses came in bursts of 0.1 to 0.5 s on all rankers at once: as the rebuild's upload began, and in
several runs at 22.9 s or at 34 s, which is about 12 s after a commit, when an older version retires. That cause is a guess.
The series was not repeated after `cd28904`, which makes retiring cheaper.

**A wrong guess.** The same steps on 6, 12 and 24 cores of one machine (`experiments/growth/run.sh scratch growth`) passed probes
at 2,500, the highest tried, 4,400 and 4,000 requests/s, and we took that to clear the network. That series has only 15 to 60
shards, so its fan-out nearly doubled, from 15 to 28. It was not repeated.

**The load generator.** In the first full runs a ranker machine also published, and read 540 nodes' counters every second. At
3,400 requests/s that machine had 95.7% on time, and the whole run 98.6%; one small cluster of four passed at 950. Those jobs
now run on the control machine.

## 6. Left open

**A zone that holds the leader.** On emulated hosts, some cuts of a zone stall nearly all lookups for 0.4 s, starting 2.1 to 2.5 s after the cut. We
took it for a regression: alternating, `33abf04` passed six of six and `4f28946` three of six. On another machine it came with the early hedges
and the longer window both off, and once in three runs of `33abf04`. Of six runs of the new code, the three that failed had a second election and the others none,
though the old code's failing run logged none. We suspect 90 nodes on shared cores all shaking hands with the new leader at once. Separate machines passed such a cut at 100 ms.

## Slow hosts on one machine

The first quiet run missed the gate with a slow shard host (98.9%) and a slow router (97.3%), each in one burst of under
half a second. The delay lines and the control plane could run on the servers' cores, so they were confined to the rankers'.
After that one run of six still had such a burst. Runs while other work shared the cores missed at random, with no trouble
in force too, and were discarded.

## Testing power cuts without machines

Killing a process keeps its page cache, so `tests/hosts` gives each host an ext4 file system and shuts it down unflushed.
Two of its first findings were its own faults. A node got I/O errors after a restart, because `ip netns exec` copies the
mounts, and other hosts' processes kept the dead file system alive. And controllers with a shifted clock burned a third
of a core in gRPC's timer thread, apparently because libfaketime does not reach the futex on which it sleeps. So
controllers keep the true time, and only the other hosts are shifted against them.
