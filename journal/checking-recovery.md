# Checking recovery and identity from outside

2027-01-07. The outside checker had [passed for hours](checker-runs.md) on code that reused version numbers and served
another cluster's rows. It wiped etcd and killed nodes, but the harm needs an order: replicas go stale, then etcd is lost,
then the stale ones return while all who know better are away. Its rounds last a few seconds, and bring everything back
together. It never had a second cluster.

## Scripted, with random actors

Longer random rounds would rarely find that order, so the four *disasters* are scripts. The nodes that they strike, and all
that the readers and publishers do meanwhile, stay random, and the same model judges them.

A stale side misleads a leader only if it looks able to publish, with two replicas of each shard. Stopping two of each
would leave the other side unable to publish the versions that they must miss. So one replica goes stale, and a second
comes back wiped and refills from it. That also tests that a wiped disk vouches for nothing.

The other cluster is at version 500,000, because readers carry floors, and would refuse a lower number for the wrong reason.

## They find the known faults

The first test was `d8e12f5` itself, behind a wrapper that stood in for `sheaf recover`, and with 200 rollbacks to raise the
other cluster's number. Each run had 2 shards and one of each disaster.

| Findings | First run | Second run |
|---|---|---|
| Numbers used twice, or out of order | 9 | 16 |
| Answers with wrong rows | 18,451 | 24 |
| Routers and readers that aborted | 8 | 6 |
| Another cluster's version seen | 0 | 144 |

The first run missed the foreign disk. It restarted one router once, and relied on the standing readers, which already
knew their cluster. Only a newcomer that asks that node first is misled. The disaster now restarts a router five times, and
makes 150 new clients.

## Planted bugs

| Bug | Outcome |
|---|---|
| One witness is taken for proof | Two publishers were told version 16, in the first run. |
| A wiped disk keeps its identity | Two were told version 17, in the first run. |
| Every witness is awaited | Nothing was published with a zone down. It first showed as "does not heal", after the foreign disk, so the zone now goes first. |
| No two clusters are told apart | Missed at first, below. |

With only `ClusterId::Contradicts` disabled, three runs showed nothing foreign. Nodes also obey the leader's refusal, and
readers also compare their seeds, so the patch now removes all three checks. The rule then had 576
findings. But 126 of that run's 150 new clients had simply failed, which no rule counted, since this one looked only at
answers. A new client that fails beside a foreign disk now breaks it too.

## The model had to learn what a content is

A publish that changes no row no longer uses up a retained version. The model took every publish for a new content, so it
would have demanded a version that was rightly retired. Tables with equal rows are now one object in the model, and
publishers sometimes repeat their last change under a new key.

A leader without proof answers `status` from a catalog that may be stale, and says so by naming whom it awaits. The rules
skip those replies. One that awaits nobody is held to every confirmed version.

## Runs with witnesses

On 32 shared cores, at load averages of 15 to 105, with TLS. None broke a rule, and no owed lookup failed.

| Run | Shards | Faults | Disasters | Versions | Lookups | Owed |
|---|---|---|---|---|---|---|
| Disasters alone, `--lenient` | 2 | 12 | 4 | 33 | 34,292 | 4,780 |
| Faults, 150 s | 3 | 118 | 0 | 60 | 200,857 | 38,439 |
| Both, 5 minutes | 10 | 140 | 4 | 106 | 372,960 | 63,688 |
| Both, 6 minutes | 2 | 158 | 8 | 163 | 457,398 | 77,899 |
| Both, 4 minutes | 3 | 133 | 4 | 78 | 338,683 | 58,598 |
| Nine live operations | 3 | 4 | 0 | 64 | 114,942 | 33,112 |
| Emulated hosts, one round | 3 | 8 | 0 | 27 | 20,712 | 4,829 |

These are minutes, not the hour of `make check`. No disaster needs `--accept-loss`: after one, a confirmed version may
rightly be gone, and the model cannot yet say which.
