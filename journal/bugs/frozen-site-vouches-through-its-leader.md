# Frozen witnesses whose loss was accepted got proof from a leader that froze with them

**Found by** a model tester. The woken site served its old version unmarked, and confirmed a publish.

**Cause.** [The fix for frozen nodes](frozen-lost-nodes-vouch.md) changed what they told their peers, but not what they told the leader. So the next election was no cold start.
By reading, a real suspension need not even bring an election, since etcd's clock stands still too.

**Fix.** A heartbeat says that its node is catching up by the same rule, and a leader whose machine was suspended for longer than its lease resigns.

**Cost.** An election is a cold start if half of the witnesses are dead or have just been frozen for 5 s. So beside one dead witness of three, a pause of the whole cluster stops publishes and marks answers, as [a reboot](one-reboot-makes-a-cold-start.md) does.
Counting only longer freezes [was tried](../histories-that-look-alike.md#six-more-attempts).

**Tests.** `RecoveryTest.WitnessesThatWereFrozenWithTheirLeader…`, `Leadership.ASuspensionEndsTheTerm…`. No real machine was suspended.
