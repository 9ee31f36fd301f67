# A whole pair under the wrong authority was taken for etcd

**Found by** a model tester who attacked [the fix for half a pair](half-renewed-etcd-pair.md). The controller's own pair has the same file names, and was copied into etcd's place.

**Cause.** That fix judged the files by themselves, but only etcd knows whom it trusts.

**Fix.** After a round of members has failed with the files, the next uses the last pair that got an answer. `status` warns if every member refuses a new connection while the old one works.
Requiring the pair to verify under `etcd_ca` was rejected: etcd may trust another authority for its clients.

**Test.** `EtcdTest.APairThatEtcdRefusesIsReportedAndGivesWayToTheLastThatWorked`.
