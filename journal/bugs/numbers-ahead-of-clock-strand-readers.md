# A number just ahead of the clock led to one years ahead, and a restore then stranded readers

**Still open. Found by** a model tester, also in 0.1.0. `recover --next-version` was given the time of a machine that was 30 s fast, and a cold start followed. A later restore numbered by the right clock, below every floor.

**Cause.** A cold start whose clock is not ahead of the next number draws a jump of up to three years, however small the lead.

| Option, none built | Why not |
|---|---|
| A small jump for a small lead | Two starts from one snapshot would then share numbers far more often. That trades a wrong answer for an outage. |
| Wait for the clock | No proof for up to a minute, and only for leads that short. |
| Go above what readers have seen | [One false floor](../cold-starts.md) would use up the numbers. |

**Way round.** `sheaf recover --next-version`, above the number in the readers' error.

**Test.** `ColdStart.KnownGapALeadOfSecondsOverTheClockLeavesALaterRestoreAboveTheLostNumbers`.
