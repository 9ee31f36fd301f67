# What closing the wrong answers cost

2027-01-08

Cold starts, foundings, restores, the mark, the input's records, the rows' CRC and the engine's seam came together. Their entries have each one's own cost. This is the main job's.

`58e08e7` and `f5988c6` ran alternately on an otherwise idle AMD EPYC, at 60 x 3 with TLS and all the trouble. No answer was wrong or marked, and no run was void.

```sh
sheaf-bench generate kestrel k
taskset -c 0-23 sheaf-bench run k --rate 1000
```

| | `58e08e7` | `f5988c6` |
|---|---|---|
| The gate | Failed; passed; passed | Passed three times |
| On time in the worst cut-over | 98.2%; 100%; 99.97% | 99.97%; 99.94%; 100% |
| p50, ms | 2.00; 2.00; 1.94 | 1.74; 1.89; 1.76 |
| p99, ms | 6.6; 5.6; 4.9 | 4.6; 4.9; 4.8 |
| CPU for a request, us | 4,655; 4,498; 4,355 | 4,068; 4,351; 4,012 |
| Of which clients' | 799; 800; 755 | 706; 751; 719 |
| Peak memory, GB | 19.5 | 20.4 |
| Cores that the host withheld | 0.11; 0.02; 0.01 | 0; 0.01; 0 |

Memory rose by the CRC's 5%. Nothing else is worse. The lower CPU is not shown to be a gain: the host disturbed the older code's runs more, and the two that it disturbed alike cost the same.
A cluster near its limit was not timed.
