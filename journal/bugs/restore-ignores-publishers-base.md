# A delta's base was lost in a restore, and then came to name other rows

**Found by** a model tester who set out to refute [the argument](snapshot-restore-reuses-number.md) that only the operator can tell of a restore which no reader outlives.

**How it showed.** After the restore a trainer's `--delta --base 2` was refused, since the newest version was 1. Another table's publish became version 2. The trainer's retry then fitted, on the wrong rows.

**Cause.** The refusal was forgotten, though it was evidence.

**Fix.** A base or a rollback's target that is yet to be made moves the next number 1,000,000 past it, and `history` says why. That holds only until the leader has published: every restore brings a new leader,
so after that it can only be a mistake, or comes too late.

| Option | Verdict |
|---|---|
| Treat it as a reader's claim, which aborts all drafts and guards every table | Rejected. One team's typing mistake would stop every other team's hourly job. |
| Skip whenever such a number is named | Rejected. Most are mistakes, and a refused command should leave no trace where it need not. |
| Pass over only the named number | Rejected. The lost numbers below it would be given again. |

**Cost.** A mistaken base just after an election leaves a gap in the numbers.

**Test.** `Recovery.ABaseThatWasLostInARestoreNeverComesToNameOtherRows`.

**Since.** The rules of a [cold start](../cold-starts.md) have replaced this, and close what was left. The tests are in `ColdStart` and `test_unseen_restores.py`.
