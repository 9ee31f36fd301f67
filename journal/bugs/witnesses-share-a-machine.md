# Most witnesses could be on one machine

**Found by** a model tester. Three machines without zones each had a replica and two spares. When the first died, publishes and rollbacks stopped, though two replicas were up.

**Cause.** The choice of witnesses bounded each zone's share and the spares', but no machine's. Three of five were on one.

**Fix.** If zones cannot each be left a minority, machines are. If neither can, the choice is as before.

**Cost.** A cluster whose spares are all beside one replica has three witnesses, not five. An affected cluster changes its witnesses once after the upgrade.
Seated witnesses are not dropped for this, so a machine that has most of the seats can still have most of the witnesses.

**Test.** `Witnesses.OutlastAnyOfThreeMachinesThatHaveAReplicaAndTwoSpares`.
