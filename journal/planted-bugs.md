# Planted bugs that chance missed

2027-01-08

A model ran every planted bug of the checker and of the simulation, on 32 shared cores at load averages of up to 400.
The checker caught 20 of 22. In neither miss was a rule blind, or the bug harmless: the workload never got there.

| Bug | Why eight runs missed it | The drill that shows it |
|---|---|---|
| Any retired number is a base | The base must be held and then discarded, below the current version, with the publish's tables unchanged since. Three busy publishers seldom leave it so. | One publisher takes just those steps. |
| A copy is acknowledged but not listed | The next write of the list makes up for it, and every holder must die before that. A later full publish hides the loss. | With no other publisher, every node is killed at a confirmation. |

Two others were caught at once, but rest on a race at a cut-over: the overtaken answer, which [once took seven runs](outside-checker.md#planted-bugs),
and the dropped `min_version`. A third drill publishes while one shard's answers are 300 ms late. With no other fault, it showed each in five runs of five,
with at least 9 and 116 findings.

More runs, or other odds for the faults, were not tried: they would cost more and still leave it to chance. The drills have a run of their own in `make test`, so no other run's workload changed.

The first part that stands was later missed in five runs. A run of 30 s on a busy machine makes about ten publishes, and may write no part twice. Of five more runs, three showed the bug.
A fourth drill now writes two parts twice. In two of the runs that missed it a publish had no end in 120 s. Their records are gone, and the same seeds did not repeat it.
Nor did two runs of ten minutes, with the bug and without: of 541 attempts under 920 faults, the longest took 58 s. The cause is unknown.

## The simulation

Three of its 47 mutants no longer fitted the source, and were refitted. Then seeds caught 39, and scripted tests the other eight.
Two that seeds were meant to catch hung on luck, so some runs now end with a step for each. It comes after all else, so no seed's earlier course changed.

| Mutant | Seeds of 1,000 before | The last step |
|---|---|---|
| A rollback keeps a later version's metadata | 2, and [0 of 400](stricter-simulation.md) earlier | The same rows with other metadata; a wait until the first version retires; a rollback to it. |
| Any number is a base | 0 | As in the checker's drill. |

The script now stops at the first batch of seeds with a failure, and fails on a miss. A whole run ends by trying the same seeds and tests with no mutant, since a failure there would pass for a catch.

## Results at `08bf1b0`

One whole run of each, on the `dev` preset, at load averages of about 200.

| Command | Caught | |
|---|---|---|
| `python -m tests.checker.plant --at-once 3` | 22 of 22 | The refill that keeps deleted zeros in its second run, and the rest in their first. |
| `plant_bugs.py build/dev` | 47 of 47 | 40 by seeds, among them the two above, by 1 and 3 of the first 25. Nothing failed with no mutant. |

Seven mutants failed no seed of 1,000, and only a scripted test holds each: a witness that stores under a lower ballot, a late save that overwrites a newer one,
a wiped disk that keeps its identity, catalogs ordered by sequence alone, a node that takes another history, and an accepted loss that keeps drafts or skips no numbers.

**One finding is unexplained.** In the first pass an owed lookup failed under the planted base, which does not touch reads. The next run overwrote the record; the tool now keeps such records.
Ten runs with the same options and seeds, on later code with no bug planted, broke no rule.
