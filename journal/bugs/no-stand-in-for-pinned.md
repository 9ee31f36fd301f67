# Without proof, only the current versions were repaired

Found by a model tester of moves. A pinned version used a shard that the current one, after a shrink, did not. With the leader lacking proof, that
shard stayed at one copy beside idle spares, since stand-ins were sought for current versions only. They are now sought for every retained version,
newest first.

**Test.** `Seating.WithoutProofASpareCopiesAShardThatOnlyAnOlderVersionUses`.
