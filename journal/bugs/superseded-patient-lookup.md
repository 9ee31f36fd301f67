# An old lookup failed at once when a version overtook it

**Found by** a model tester of values and versions. A lookup with 60 s outlived a short outage, was told "superseded", and failed without waiting for the new view.

**Cause.** Its second of waiting for a version was counted from its arrival.

**Fix.** The second counts from when it is parked. A superseded lookup waits until its deadline, since a server has vouched for its version.

**Test.** `BatchRunnerTest.AnOldLookupThatIsSupersededWaitsForItsVersionUntilItsDeadline`. **Cost.** None seen.
