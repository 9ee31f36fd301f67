# Can a rollback beside a long repair lose rows?

**Suspected by** a model that read the rule: such a rollback or promotion is confirmed with two copies. It was tried on real processes, and both of those disks were then erased.

| The third replica | Result |
|---|---|
| Was away, and had the target | It returned, made the rollback's version from its copy, and served it. |
| The same, and the target had been retired meanwhile | The same. |
| Had lost its disk, and had yet to fetch the target | The rollback's version was lost, as was the target: all three disks with those rows were gone. The withdrawn version, which it had fetched, stayed. The rollback had warned. |

So a rollback has the copies that its target has, and loses no row that would otherwise have survived. Promotions take the same path, but were not tried.
Waiting for the repair would not make those rows safe any sooner, and would keep bad rows in service. Nothing was changed.

**Test.** `test_a_replica_that_missed_a_rollback_and_kept_its_target_saves_it`.
