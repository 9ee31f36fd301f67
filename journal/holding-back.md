# Holding back only for real overload

2027-01-08. Code: `src/calls/throttle.cc`, `src/calls/latency_estimate.h`. The variants are in `experiments/hedge-storms`.

## The problem

Three untuned workloads failed at 3,000 requests/s with half of the cores idle, while clients refused their own lookups. On a busy machine, a client whose lookups took
about 19 ms of their 30 had 704 of 864 refused. Reading the rules gave five causes, and each now has a test that fails without its remedy.

| Cause | Remedy |
|---|---|
| Three late answers over 100 ms began it, and a stall or a burst gives those. | It takes 400 ms of them. One gap counts for at most 100 ms, and a prompt answer halves the count. |
| It stayed armed for 30 s while any answer took over 30% of its time, so the next stall refused lookups at once. | It ends after 1.4 s with nothing held back. |
| A large lookup's latency passed for a queue. Its calls were hedged, and their peers avoided. | Latency is fitted to the reply's size, by least squares. What size explains does not count. |
| A natural latency near the target neither grew the window nor was level enough to be learned. | Unless servers report the queue, the client tries sending everything after 1.5 s, and after four times as long if that fails. The rule for level latencies is gone. |
| One late lookup of 8 MiB shrank the limit in flight below its own size, and the next blocked the thread. | A lookup counts for at most 5 MiB, and the limit is at least 6. |

**A wrong guess:** we expected the simulation to show the refusals as soon as it had stalls and mixed sizes. It showed at most 0.07% on the default path, and about 1% only
after [hedge storms](few-large-nodes.md) on few nodes. So which cause mattered most on real sockets is not known.

## The price

A real overload is met later. Lookups missed over a whole run of 8 s, half of it at twice the capacity, in %; and in brackets the share of the capacity that was on time
in the surge's second half. Rankers of 25 lookups/s, one shard machine, three routers, the mean of three seeds.

| | Default path, 12 ms | Its link capped | Through routers | Their links capped | Direct, capped, 100 ms |
|---|---|---|---|---|---|
| Before | 49 (89) | 44 (105) | 41 (103) | 41 (121) | 35 (134) |
| Beginning after 100 ms, with the new hedging | 49 (92) | 45 (101) | 42 (102) | 44 (110) | 34 (134) |
| After 250 ms | 50 (92) | 48 (98) | 44 (101) | 52 (98) | 38 (134) |
| After 400 ms | 52 (90) | 51 (97) | 45 (105) | 58 (103) | 40 (133) |
| And a growing queue counts three times | 49 (94) | 49 (99) | 46 (101) | 51 (107) | 37 (133) |
| **And trials** | 49 (94) | 50 (94) | 46 (101) | 52 (102) | 40 (117) |

Trials after 0.3 or 0.7 s, whatever the servers said, left as little as 70% of the capacity, in one seed. Halving the count cost nothing here.

## On real sockets

Full `kestrel` runs at 10,000 requests/s on Zen 3, alternated: `a42d4ad` refused 9,485, 7,753 and 7,369 lookups, and `a97f027` none in three.
That build also needs a fifth less CPU, so this is not the gain of these rules alone, which was not timed.
