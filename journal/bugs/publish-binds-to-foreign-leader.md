# A publish went to another cluster's leader

**Found by** a model tester, as a sibling of [the export's bug](export-binds-to-first-seed.md). The configuration names no cluster, and lists another cluster's leader before its own. The publish succeeds, in the other cluster.

**Cause.** `ControlClient` tries the controllers in order, and believes the first that leads. A cluster's name in the configuration or the certificate prevents it.

**Fix.** With no name, a connection first greets every controller. If they are of several clusters, the seeds decide, or it fails. A majority of controllers could not decide, since standbys do not know their founding.
The first attempt still let the first hello give the name. A foreign standby did so, and the publish then refused its own leader.

**Cost.** With no name, each connection to the controllers takes 2 s longer beside a silent one.

**Left.** If the only leader that answers in that time is foreign, it is believed. Letting the seeds overrule it was rejected: a new cluster whose seeds have old disks looks the same, and its administrator needs `status` and `recover` just then.

**Test.** `tests/bugs/test_foreign_controller.py`. Its last case is expected to fail.

**Since closed** [by design](../founding-on-request.md). Servers and plain-text clients must name their cluster.
