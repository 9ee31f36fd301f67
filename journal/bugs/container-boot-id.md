# Containers with their own boot IDs passed for separate machines

Found by a model tester who worked from outside sources. LXC and systemd-nspawn mount a random ID over `/proc/sys/kernel/random/boot_id`. Nodes with no
`machine` key then shared neither a host name nor a kernel's identity, and all three replicas of a shard landed on one host with no warning.

**Fix.** The ID counts only if that file is on procfs. Otherwise, or if it cannot be read, a shard node refuses to start without `machine`. The kernel's real
ID cannot be had from inside without the right to mount.

**Cost.** Such nodes need the key before they are upgraded.

**Test.** `test_a_container_that_hides_the_kernels_identity_must_name_its_machine`.
