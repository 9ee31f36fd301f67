# A number just ahead of the clock led to one years ahead, and a restore then stranded readers

**Still open. Found by** a model tester, also in 0.1.0. `recover --next-version` was given the time of a machine that was 30 s fast, and a cold start followed. A later restore numbered by the right clock, below every floor.

**Cause.** A cold start whose clock is not ahead of the next number draws a jump of up to three years, however small the lead.

Two fixes were built as switches in `experiments/histories`, and run against the leader's tests. Neither was kept.

| Option | Result |
|---|---|
| `small-jump`: a lead of under two minutes goes on two minutes ahead of the clock | It mends this run. But a restore two minutes later came within a second of the same number, so it trades an outage for a wrong answer. |
| `floors`: until the first version, go above what a reader has seen, if a lost history could have drawn that | It mends the run only if the reader is heard before the first publish. And one false claim after a plain power cut put the numbers three years ahead, so any reader could cause this very bug. |
| Wait for the clock | Not built. Clocks that went back with the snapshots would all stop at the lost history's first number. |

**Way round.** `sheaf recover --next-version`, above the number in the readers' error.

**Test.** `ColdStart.KnownGapALeadOfSecondsOverTheClockLeavesALaterRestoreAboveTheLostNumbers`.
