# A shorter CI

2027-01-08

## Problem

`.ci/run` took 27 to 35 minutes on 32 cores, so it ran seldom, and late. It mostly waited: stages ran one after another, each with eight jobs, and a job was a whole program or file.

## Changes

The figures for single changes were taken beside other work, once each.

| Change | By itself |
|---|---|
| Each GoogleTest runs in its own process, with a job for each core. | About 1,800 tests take 54 s. `net_test` alone had taken 64 s. |
| pytest deals single tests to a worker for each core. Those that share a fixture stay together, and start first. | 211 s. Eight workers had needed about 8 minutes. The longest test takes 145 s. |
| The sanitizers' builds, the linters, packaging and the simulations run at the lowest priority, beside the tests. | Not measured apart. |
| The control tests' cluster is compiled once, and its header precompiled. | One of its 35 files went from 19.8 s to 3.4 s with Clang. They had been about 40% of that build. |
| Five large libraries precompile their common header. | Not measured apart. |

From a fresh clone, with the packages installed and no compiler cache, `f5988c6` took **834 s** and 267 core-minutes. A small cluster ran beside it for part of that time.

| Stage | Starts at, s | Takes, s |
|---|---|---|
| The release build; C++ tests; Python tests | 0; 150; 204 | 150; 54; 211 |
| The ASan build; the TSan build; their tests | 0; 366; 517, 642 | 366; 151; 125, 154 |
| Packages; linters; simulations | 150; 241; 504 | 91; 263; 90 |
| Fuzzing beside the packages' tests | 796 | 38 |

A failed stage's output now comes last, because a log was once cut before its failure.

## Not done

- **A compiler cache.** It gains nothing on a new machine, and with precompiled headers it must be told to overlook changes.
- **Temporary files in memory.** The tests would then no longer meet real syncs, holes or direct I/O.
- **A network namespace for each test.** Local clusters already reserve their ports.
- **Both sanitizers' tests at once.** That should save two minutes more, when new tests need them.

## Wrong guesses

- **That four times the jobs would bring tests that fail by chance.** In a run on 24 cores with a load average of 50 to 80, each failure had a plain cause in the code under test.
- **That the codec's templates made the control tests slow to compile.** They were 15% of such a file's object code. Two thirds was neither the codec nor the tests' own functions.
