# A delta landed on rows that had been restored without a stamp

**Found by** a model tester. A row that the trainer had deleted was served again beside its next delta, with no warning.

**Cause.** A cold start guarded deltas only once a reader had named a lost version.

**Fix.** A cold start whose etcd is lost or behind counts as a restore.

**Test.** `ColdStart.WithoutEtcdItCountsAsARestore`.

**Cost.** One `--base` for each table after a power cut that also loses etcd. **Open** if etcd goes back in step with the disks. [The decision](../histories-that-look-alike.md) has the options, and what is left.
