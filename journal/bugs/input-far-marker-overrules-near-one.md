# Another job's marker overruled the job's own

**Found by** a model tester, with a fresh `data/job/_SUCCESS` and an older `data/_SUCCESS`. The sound table `data/job/user` was refused.

**Cause.** [Both levels](input-marker-two-levels-up.md) were judged, each alone.

**Fix.** The higher is searched only if the nearer has no marker.

**Cost.** The higher says nothing even if the nearer is [older than the whole table](input-marker-above-path.md).

**Tests.** `MarkersTest.OnlyTheNearerMarkerIsTheJobs`.
