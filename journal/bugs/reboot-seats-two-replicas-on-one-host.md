# A reboot seated two replicas of a shard on one host

Found by a model tester who worked from outside sources.

**How it showed.** A host ran a replica and a spare in containers, and another replica of the shard was dead. After a reboot the spare came up first, with the
new boot ID, while the catalog still had the replica's old one. The spare took the dead seat, and nothing ever moved it.

**Fix.** When a node returns with another boot ID, the silent members that shared its old one get the new one. If one of them is still up under the old ID,
the node has moved, and nothing is carried over. And a seat now moves to a spare on another machine, as it already did for a better zone.

**The outside check had to change.** It stood in for separate hosts by mounting files over the boot ID, and required those nodes to publish. That is the very
set-up which [container-boot-id](container-boot-id.md) requires to be refused, so no program can pass both. Its replacement sets each container's domain
name to the ID and mounts `/proc/sys/kernel/domainname` there, which is on procfs. Its steps, times and verdict are the same.

**Tests.** `Membership.AHostThatRebootsIsStillOneMachineBeforeAllItsNodesAreBack` and `ReplicasThatShareAMachineMoveApartOnceASpareIsElsewhere`.

**A second reader, also a model, agrees.** Both outside checks start three nodes, each with its own host name and a random file over the boot ID. One requires a
publish to succeed, and the other forbids it. The replacement is `tests/scenarios/test_rebooted_host.py`. It fails with the programs of 6ff5b9c, and passed three runs of three with the fix.
