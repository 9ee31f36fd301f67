# What the fixes since cb1553f8 cost

Each bug's entry has its own cost in availability, and [the changelog](../CHANGELOG.md) those that need a step. This is what they cost a steady cluster, all together.

`cb1553f8` and `c321e228` ran alternately on an otherwise idle Zen 3 machine with 32 processors, three times each after one round to warm it up. The seed was new. The cluster was 60 x 3, with all of `kestrel`'s faults and versions.

```sh
sheaf-bench generate kestrel kestrel --seed 7301
taskset -c 0-23 sheaf-bench run kestrel --rate 9000 --rankers 90 --insecure
```

| | `cb1553f8` | `c321e228` |
|---|---|---|
| The gate | Passed twice; the first run's verdict was cut from the log | Passed three times |
| On time, % | 99.68; 99.98; 99.96 | 100; 100; 99.98 |
| On time in the worst 2 s, % | 90.89; 99.71; 99.10 | 99.93; 99.94; 99.53 |
| p50, ms | 3.19; 3.07; 3.01 | 3.01; 2.98; 3.32 |
| p99, ms | 7.59; 6.67; 6.87 | 6.16; 6.04; 7.22 |
| CPU for a request, us | 1,552; 1,508; 1,484 | 1,475; 1,458; 1,614 |
| The slowest version reaches every client, s | 9.7; 8.8; 9.1 | 8.6; 8.9; 10.5 |
| The machine's processors waited for its host, s | 6.4; 1.8; 1.5 | 1.0; 0.8; 8.8 |

No cost shows. The worst run of each commit is the one in which the host withheld most, and the ranges overlap. So the manual's figures stand. No answer was wrong.

Later commits changed readiness, cold starts and seals, and write the spare catalog at each publish. They are in the second comparison. A delta's wait for a repair was not timed at full size.

## Again, at `57099609`

The same commands ran with seed 9417 and no warm-up, on a 32-processor EPYC whose host was busy. The benchmark calls a run void if the host withholds over 0.3 cores, and so it called four of the six.

| In the order of the runs | `cb1553f8` | `57099609` |
|---|---|---|
| The gate | Void; void; passed | Void; passed; void |
| The machine's processors waited for its host, s | 221; 51; 1.9 | 58; 8.3; 211 |
| On time, % | 79.58; 97.11; 99.98 | 98.78; 99.94; 95.74 |
| On time in the worst 2 s, % | 5.6; 57.44; 99.64 | 84.96; 98.85; 43.54 |
| p50, ms | 5.05; 3.39; 3.10 | 3.42; 3.13; 4.35 |
| CPU for a request, us | 1,676; 1,587; 1,516 | 1,595; 1,532; 1,713 |
| The slowest version reaches every client, s | 14.9; 11.6; 9.0 | 10.1; 11.1; 21.7 |

Every run went through all five versions with no wrong answer. The two valid runs differ by 1% in CPU, and by 2 s in the slowest version. One pair cannot show or exclude a cost of that size.
