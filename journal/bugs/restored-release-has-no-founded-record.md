# A release that was installed with `init=false` could found a second cluster later

**Found by** a model tester, as a lead. Only the founding job made the record that a cluster exists. So an upgrade or an installation that left the value out ran `sheaf init`, which founds anew if etcd and the volumes are away.

**Fix.** Without `init`, a hook makes the record. A hook outlasts the release, and no rollback applies it. It costs nothing.

**Test.** `test_without_init_the_cluster_counts_as_founded`, and `restore_snapshots` in `make test-kubernetes`.
