# A refused base turned off the guard after a restore

**Found by** a model tester of [the fix that caused it](restore-ignores-publishers-base.md).

**How it showed.** After a restore, a trainer's `--base 3` was refused, and the next number moved past it. A ranker's report of version 3 a moment later was then ignored, and `recover --next-version 1000` was refused as too low.
No table was guarded, and a delta without a base landed on the restored rows.

**Cause.** Three places took "below the next number" to mean "made, or dealt with". Weak evidence now moved that number without dealing with anything.

**Fix.** The catalog remembers the range that was only passed over, until a branch leaves it behind. A claim or a `--next-version` inside it counts as before.
That first held [only until a publish](refused-base-still-disarms-restore.md).

**Test.** `Recovery.PassingOverANamedNumberDisarmsNeitherAReaderNorAnAdministrator`.
