# `export` and `explain` followed a stamped rehearsal

**Found by** a model tester. One seed led to the rehearsal, and the backup had its rows, with no mark.

**Cause.** [Two](new-reader-follows-rehearsal.md) [fixes](router-follows-flagged-rehearsal.md) had mended only `Directory`. `NodeProbe` told their common judge of no lease, and never asked the leader once a seed had answered.

**Fix.** It gives the judge what a reader does, and asks the controllers whenever `FirstViews::NeedsSecondOpinion`.

**Cost.** Up to 2 s beside a last survivor and silent controllers.

**Test.** `NodeProbe.FollowsNoRehearsalThatOneSeedLeadsTo`.
