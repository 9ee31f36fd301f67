# One witness of a rehearsal replaced the live cluster's rows

**Found by** a model tester of [the fix that caused it](old-machines-outvote-witness-that-stayed.md). The live cluster had stopped and lost etcd. One node of an unstamped rehearsal, whose file named the live controllers, reported 6 s before the live witnesses.
They took the rehearsal's catalog, and served its rows with no mark or warning.

**Cause.** That fix believed any witness that had a catalog on record and reported from where it was listed. It assumed that a clone's witnesses report only to the clone's leader.

**Fix.** It was undone. Both bugs need a lost etcd and more, but the other keeps the data and warns.

**Cost.** That other bug was open again until a later fix, and [one seed of 10,000](../seeds-that-fail.md#the-last) met it.

**Test.** `Recovery.AClonesWitnessThatReportsFirstDisplacesNothingWhileEtcdIsLost`, which fails with that fix.
