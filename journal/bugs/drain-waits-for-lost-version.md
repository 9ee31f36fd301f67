# `drain` waited for a version that nobody had

Found by a model tester of the operator's tools. A lost shard had been published again, and an older retained version could never have it. A holder
was released only once all replicas had the version, so the drained node stayed listed for it, and `drain` never returned.

**Fix.** A draining node is released from a version that it reports it lacks. That gives up nothing. A silent node is not released in this way, since
it may have the last copy, so the drain of a dead node went on waiting until such a version retired. Once only such copies are left, and the node has been silent for
`replace_after_s`, `drain` now ends in `unknown_outcome` and says so. Success would invite the operator to erase that disk.

**Test.** `Seating.ADrainDoesNotWaitForAVersionThatItsNodeLacks` and `DrainProgress.ItDoesNotWaitForADeadNode`.
