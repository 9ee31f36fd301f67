# The mixed path on separate machines

2027-01-07. Code: `experiments/growth`, `experiments/bare-network`. [The manual](../docs/scaling.md#separate-machines) has the
figures and the method, and `experiments/growth/results` has every run's report.

## The question

At `d8e12f5`, default clients had 10 to 22% on time across machines at 12 ms and 1,200 requests/s. The rebuilt read path was to pass the gate there, or,
where the bare network cannot, to miss at most 1.5 times as often as that does. We measured five commits in 32 minutes on the same 109 virtual
machines, while the read path was still changing.

**The target was missed.** Six full runs had 95.2 to 98.7% on time, and 0.7 to 3.0 times the bare network's misses. The bare network itself passed in five of its
nine probes at that rate, and its share moved from 99.3 to 96.8% within two minutes. So a ratio from one pair is weak; running both at once would have been better.

## What changed in the method

- **The bare network takes the mixed path.** It sends 20 IDs to a router, which calls 15 wide shards, and then 3,820 IDs to the ten shards of a lane.
  That count came from a rehearsal's cache hits of 4%. The real runs had 8%, so it carried 4% too many bytes.
- **Every machine is screened under the same load.** The old score was stolen over busy time in a run, which says nothing of a machine that had no role
  in it. The rule was fixed before the machines started: within each size, keep those with the least stolen time, and give the best to the low shards and the routers.
- **A screening does not last.** Fourteen minutes after one, a router's machine was losing 4 to 9%, and the bare network had 93% on time. The last two series were
  screened afresh. Even so, one ranker's machine of twelve had 92% in the next full run.

## Where the misses are

**In calm spells, half or more are in a stall that comes every 2 s.** In the first run, 890 of 1,490 misses fell in the same 0.2 s of every 2 s, on all rankers' machines. We suspected
the benchmark's reading of the counters, then the heartbeats and the hot lists. It is none of them: with every Sheaf process stopped, the bare network had 202 of
304 misses in one such 0.2 s. We did not find what causes it. It alone costs 0.3 to 1% of requests, of the 1% that the gate allows.

**The rest go with the second hop, and with stolen time.** The default path's median is 0.8 ms above the bare network's, and 1.4 ms above that of the direct path.
We did not take that apart. Hedges were 1.0 to 1.2% of calls, well within their budget. The worst cut-over was 0.2 to 8 points below its whole run. It was not the same publish each
time, and we did not separate its cost from the hosts' noise.

**Direct calls beat the default here**, twice: 99.40% against 98.42%, and 98.91% against 95.24%. At 400 requests/s a router has almost nothing to merge (23.1 calls a request,
against 24.7 direct), so it only adds a hop. At 4,000 a router, a request makes 14.3 calls and costs the shard nodes 1.0 ms, not 2.8. We did not run the direct path at high rates.

## Left open

- **Before a rebalance, the default path is as bad as the last release's**: 8 to 16% on time, where direct calls have 90%. The client chooses by CPU, and a plain plan's 60 calls
  are too small to pay. It does not weigh the deadline.
- **Clients held back on an idle cluster.** At `1937410`, with servers at most a quarter busy, they refused 1,441 requests of a default run, and 312 of a direct one, which would otherwise
  have had up to 99.3% on time. Through routers they refused 69%: ten rankers had 4 to 29% on time, while two others had 89 and 93%. At `2e636ee` a run had 729 refusals and 590 other misses, with one ranker at 84% and
  eleven above 99.1%. By our reading, `calls/throttle.cc` ended only after 2 s of answers within 30% of the deadline, or 30 s with no late one. Here an idle lookup takes 40 to 50% of 12 ms,
  and the stall brings late ones, so once begun it went on. `083e547` and `3c52522` judge a queue against the usual latency instead. They came after the last run, and are untried here.
- **Twelve rankers do not spread evenly over three lanes.** The busiest shard served 2.1 to 3.6 times the mean, where the plan expects 2.0. With 120 rankers it served 2.1.
- Lost machines, lost packets, 180 shards and rows of 256 B were not run.

## A busy router

This was its first trial across machines. Three routers of 4 cores passed a full run at 12,000 requests/s and 50 ms, with 0.6 cores each in Sheaf, and 1.4 more outside it. Offered 19,200 and
24,000, the cluster kept 17,600 and 18,100 a second on time. The bare network, which cannot merge, had a median of 112 ms at 9,600.
