# A job that marks after it seals was refused

**Found by** a model tester of recent fixes. Its second save into one folder was said to be newer than its `_SUCCESS`.

**Cause.** [Recording times](../exact-seals.md) brought it. The seal kept the time of the marker that the job was about to renew.

**Fix.** A seal records no time for a marker that was written after the previous seal, and before all of this save. A publish goes by its present time, so one that was never renewed still shows a dead job.
The first fix left such a marker out, and so let that through. The first seal of a folder that has an old marker is still refused once.

**Test.** `test_a_job_may_write_its_marker_after_its_seal`.
