# Left-out nodes undid a stamped restore when etcd was lost

**Found by** a model tester. The new leader proved the abandoned cluster and refused the restored nodes, in five runs of five.

**Cause.** It chose by counting the nodes that it had heard so far, and the choice is final once proved.

**Fix.** Heartbeats carry the ancestors, and a descendant always outranks. At a cold start without etcd the leader first hears the nodes out. A node that has met an heir says so, and its promise does not count for a cluster that etcd does not name.

**Test.** `Restore.NorDoTheyIfEtcdIsLostLater`.

**Cost.** Such a cold start takes 3 s. Left-out nodes can still win if they have restarted, and no restored node is up in time. [The decision](../histories-that-look-alike.md) has the options, and what is left.
