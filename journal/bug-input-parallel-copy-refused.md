# A whole parallel download was refused, with no flag

Found by a model tester of the rules on input. A shard that was still in flight when the index arrived looked like one of a later run. The refusal said to touch
the index, which a read-only mount does not allow.

It is still refused, on purpose: [the times are those of a half-written run](bug-input-stale-success-large-parts.md). The refusal now names a flag, and
a matching `SHA256SUMS` makes that needless.

Tests: `MarkersTest`.
