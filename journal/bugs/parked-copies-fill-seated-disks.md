# Parked copies filled the disks while a zone was away

**Found by** a model tester. On disks of the size that `sheaf plan` gives, the second or third rebuild failed.

Its cause, fix and tests are those of [parked-copy-takes-replicas-disk](parked-copy-takes-replicas-disk.md).
