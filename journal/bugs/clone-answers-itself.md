# A clone whose host name led to itself kept a node's name

Found by a model tester of [the guard against clones](copied-config-twin.md).

**How it showed.** On the clone, the advertised host name resolves to the clone, so its check of its own address passed. The leader kept the process that it had heard
first. After one restart of the real node that was the clone, whose copies counted although no reader reached them.

**Cause.** Heartbeats come to the leader, so nothing in them says which of two processes answers at the address.

**Fix.** The leader calls each node's advertised address when it first hears a process, and every 30 s (`control/reach.h`). If a namesake answers, it drops the process's report and refuses
its heartbeats, until the address leads to it. The same calls mend [the green page](page-green-while-unreachable.md).

| Option | Verdict |
|---|---|
| Believe no process until it has answered at its address | Rejected. A firewall between controllers and nodes would then stop the cluster, and every election would wait for a handshake with each node. A clone is still believed for the length of one call. |
| Call only when two processes claim a name | Rejected. The real node may be cut off from the leader, and then nobody contests. |
| Keep the connections open | Rejected. An old connection says where the address used to lead. |
| Disown whoever has the name when the answer comes | Wrong: an answer from just before a restart would disown the new process. Only the one that had the name before the call is judged. |

**Cost.** One TLS handshake for each node every 30 s, on the leader, eight at a time at most.

**Tests.** `ReachTest.*` and `tests/scenarios/test_clones.py`.

**Without the fix** (the answer disowns nobody), both `ReachTest.AClone…` and the scenario fail.
