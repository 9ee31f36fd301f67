# A new leader took a clone's catalog from a spare that reported first

**Found by** repeating a test: in 2 runs of 10, the live cluster went on with the clone's rows. The spare's seed had led it to an unstamped clone.

**Cause.** A leader knows a clone by the reports of the original witnesses, and had none yet.

**Fix.** It puts off a catalog that moves a witness which it does not hear. At first it did so only for 3 s, since a witness that has really moved may be dead.
But then etcd is behind, and proof awaits every witness anyway. So it now waits until that witness reports, or its loss is accepted, and `status` names it.

**Cost.** Meanwhile the leader shows etcd's older catalog, with a mark.

**Tests.** `SpareWithACopysCatalog.NorOneThatItReachesFirst`, `NorOneWhoseWitnesses…` and `PrevailsOnceTheirLossIsAccepted`. The test on real processes again lets the spare report first.

**Left.** With etcd lost, nothing says where the witnesses were, and the spare [looks like the last to know a confirmed version](../histories-that-look-alike.md#what-is-left). `KnownGapDisplacesNothingWhileEtcdIsLost` shows it.
Peers that ask the spare while no witness answers believe it too, as does a leader once their loss is accepted.
