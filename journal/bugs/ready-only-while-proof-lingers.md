# Beside a leader that had lost its witnesses, a node got ready only by luck

**Found by** CI. Two wiped nodes started beside a dead third, and one was still unready after 120 s. With 3 s between the starts it failed every time.
So did `test_the_last_of_each_role_is_ready_after_a_restart`, given a pause before the restart.

**Cause.** [The rule for leases](../one-rule-for-leases.md) lets a leader vouch only within 2 s of most witnesses' reports, and readiness read the same word. Both tests passed only if the node started within those 2 s.

**Fix.** The leader says separately that it has had proof in its term. That is enough for readiness, as it was in 0.1.0, and gives no lease.
Going by `witnesses_lost` was rejected, since it comes only after `replace_after_s`, and from leaders that never had proof too. The first form [went too far](roll-beside-lost-witnesses-wipes-the-rest.md).

**Cost.** One appended field.

**Tests.** `RecoveryTest.EmptyDisksBesideADeadWitnessGetReadyHoweverFarApartTheyStart` and `ALeaderThatHasLostItsWitnessesLetsARestartedNodeGetReady…`.
`test_every_role_is_ready…` asked each process only once, and now first waits for its start.
