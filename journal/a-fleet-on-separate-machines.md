# A fleet on separate machines

2027-01-09. Code: `bench/machines`, `experiments/bare-network`.

## The questions

These were written before any machine was started. One machine cannot answer them: its 32 cores are shared by every role, and it has no links.

| Question | Aim | The smallest cluster that answers it |
|---|---|---|
| Does the rate grow with the machines? | 3.5 times the rate for 4 times the cores | Four units of about 50 cores, as four clusters and as one, alternately, three times each |
| Does it hold Kestrel's fleet? | 50,000 requests/s from 2,500 rankers at 180 x 3, with a deadline that the bare network keeps | About 1,200 cores, by the last series' cost of a call. The first cluster will correct that. |
| At 12 ms, how much does Sheaf add to the network's misses? | At most 1.5 times those of the bare network, run at the same moment | The first cluster, as 60 x 3 |
| Do lookups keep the gate when a zone is lost? | 99% on time in the 10 s after the loss, and after the return, at 60% of the highest rate | The first cluster |
| And through paced uploads of real-sized shards? | 99% on time in each cut-over | 60 x 3 with 800 million rows of 256 B, on about 450 cores. At 18 x 3, unpaced uploads did little harm, so that would show nothing. |

Except where 12 ms is named, the deadline is 100 ms. A cluster's rate is its highest probe with 99% on time. No machine is screened out.
