# A witness that had restarted hid a namesake's lease

**Found by** us, by reading [the fix for namesakes](namesake-node-serves-stale.md), which it escaped. A simulated cluster then showed it in all six seeds.
A node's former process had a lease from two witnesses, and was cut off. They restarted, a publish returned, and the former process gave the older version unmarked.

**Cause.** A restarted witness reports that it may have given a lease to anybody. The leader took that to mean any member, and was content once each member's current process had the version.

**Fix.** A publish or removal outwaits such a report. No lease on an older version begins once most witnesses know of the new one, so a witness that keeps restarting adds no more than one lease's time.

| Option | Why not |
|---|---|
| Witnesses store to whom they gave leases | A write before an answer, and none from a full disk. |
| Wait only if the leader knows of a namesake | A later leader does not, and the catalog keeps no former places. |
| Wait only if restarted and silent witnesses make a majority | The lease may rest on an earlier set of witnesses. Not built. |

**Cost.** A publish, drop or discard that comes within about 5 s of a witness's start returns up to 4.25 s later. Readers get the version as soon as before.

**Tests.** `RecoveryTest.APublishOutwaitsANamesakeWhoseWitnessesHaveRestarted`, `LeaseTermsTest.ItOutwaitsTheLeasesThatAWitnessHasForgotten…`, `RemovalTest.AndThoseThatARestartedWitnessHasForgotten`.
