# A snapshot's `Describe()` denied a published version

**Found by** a model tester. Beside a cut-off router, or with every server paused, it said "retired or not published", which callers take as final.

**Cause.** [The fixes to the client's `Describe()`](describe-trusts-cut-off-router.md) left out the snapshot's, on the wrong guess that a named version cannot be stale. Its absence can.

**Fix.** If the view lacks the version, it seeks a second opinion. Without a server that is up to date, the code is `unavailable`.

**Tests.** `Paths.ASnapshotsVersionIsNotDeniedOnTheWordOfCutOffNodes` and `AClientThatNobodyAnswersDescribesOnlyAVersionThatIsNamed`.
