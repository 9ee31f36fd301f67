# A new leader took a clone's catalog from a spare that reported first

**Found by** repeating a test: in 2 runs of 10, the live cluster went on with the clone's rows. The spare's seed had led it to an unstamped clone.

**Cause.** A leader knows a clone by the reports of the original witnesses, and had none yet.

**Fix.** It puts off a catalog that moves a witness which it does not hear. At first it did so only for 3 s, since a witness that has really moved may be dead.
But then etcd is behind, and proof awaits every witness anyway. So it now waits until that witness reports, or its loss is accepted, and `status` names it.

**Cost.** Meanwhile the leader shows etcd's older catalog, with a mark.

**Tests.** `SpareWithACopysCatalog.NorOneThatItReachesFirst`, `NorOneWhoseWitnesses…` and `PrevailsOnceTheirLossIsAccepted`. The test on real processes again lets the spare report first.

**With etcd lost,** that had [its own fix](clones-spare-wins-lost-etcd.md).

**Left.** While no witness answers, the spare [looks like the last to know a confirmed version](../histories-that-look-alike.md#what-is-left). Peers that ask it believe it, as does a leader that has lost etcd, or once the witnesses' loss is accepted.
`KnownGapTakesNoOtherNodeAlongBeforeAWitnessReturns` shows it.
