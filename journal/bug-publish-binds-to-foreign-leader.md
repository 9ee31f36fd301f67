# A publish goes to another cluster's leader (open)

**Found by** a model tester, as a sibling of [the export's bug](bug-export-binds-to-first-seed.md). The configuration names no cluster, and lists another cluster's leader before its own. The publish succeeds, in the other cluster.

**Cause.** `ControlClient` tries the controllers in order, and believes the first that leads. A cluster's name in the configuration or the certificate prevents it.

**Not fixed.** Standbys do not know their cluster's founding, so no majority of controllers can decide. Each connection would have to hear every controller or the seeds first, and wait for the silent ones. A publisher makes several, some with little patience. That was not tried.

**Test.** `tests/bugs/test_foreign_controller.py`, which is expected to fail.
