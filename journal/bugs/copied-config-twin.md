# A clone with a live node's name and address took turns with it

Found by a model tester of the operator's tools.

**How it showed.** A node's configuration was started unchanged on a second machine. The leader believed each process in turn, the clone's disk became the
witness, and its copies counted although no reader could reach them.

**Cause.** The leader refused a second process only if it advertised another address. At the same address it assumed a restart.

**Wrong guess.** The first attempt refused any new process with another disk or description while the old one's report was fresh. That failed
`Publication.AcknowledgementsLapseWhenTheirNodesRestart`, rightly: for those two seconds the leader went on believing a wiped node's last report. A restart
must void the old report at once. And no rule at the leader can tell which of two processes is the one that readers reach. A new leader may hear the clone first.

**Fix.**

- `AddressGuard`: a node calls its own `advertise` address before it listens and every 2 s after. If another process of its name answers, it exits, with its
  data untouched. Silence proves nothing, since not every network lets a host reach its own outside address.
- For a clone on which that address resolves to itself, the leader gives the name back to a displaced process that speaks again, and then refuses others while
  it lives. Here the clone can be believed for about a second, once for each leader, and a new leader may settle on either. `status` warns throughout.

**Cost.** One more thread and connection in each node. A start takes 1 s longer where packets to the node's own address are dropped.

**Tests.** `AddressGuardTest.*`, `Membership.ACloneWithALiveNodesNameAndAddressLosesOnceThatNodeSpeaksAgain`, and `tests/scenarios/test_node_identity.py`.
