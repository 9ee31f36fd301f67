# A second recovery left running routers on the abandoned version

**Found by** a model tester of the operator's tools. Tuesday's snapshots were restored and found bad, and then Monday's, with the same `--next-version`. Routers went on serving Tuesday's
cached rows as current, and failed all other lookups, while `status` was green. After an accepted loss and then a restore, they failed everything.

**Cause.** Views are ordered by the highest number published, and then by epoch. A restore took the first from the administrator and added a constant to the snapshot's epoch. So the same
steps gave the same rank twice, and an accepted loss gave a number that no reader had been shown.

**Fix.** The epoch's skip is drawn at random, so two recoveries share no revision, and a router with the other's has no lease. Between a recovery and the next publish, the leader also goes on
above any router's view. It waits for the administrator's decision first, since until then a router that is ahead may be the only sign of a better history.

**Wrong guess.** That the routers could be consulted in the command alone. One that is away at that moment would stay behind.

**Cost.** The next number can be higher than the one asked for. Repeating the command is then accepted, as the manual has it run twice. At first any lower number was, and an older test caught that.

**Tests.** `RestoreEvidence.ARestoreOutranksTheViewThatAnEarlierRecoveryLeftWithARouter`, and the one after it, which guards the wait.
