# A roll by readiness made a committed draft fail

**Found by** a model tester. Two deltas waited for a repair while a shard's replicas were restarted, each once the last was ready. One delta then failed with no durable replica. So did a lone one that declared its rows.

**Cause.** A restarted node was ready once it held the draft's sealed copy. But a draft is sealed again when another publish overtakes it, which takes its uploads, and declared rows are counted from them.
No restart keeps those, and peers hand them on only while the draft takes rows.

**Fix.** A holder that lacks uploads which a peer has is unready until the draft ends, sealed or not. `safe-to-stop` already judged so.

Regaining them was not built. It reserves a rebuild's memory a second time beside its sealed copy, and would not bring the count back.

**Cost.** A roll waits for a commit, and so for a repair that the commit waits for. The tester's script demanded that the roll end first, so it was run with a longer wait.

**Tests.** `NodeReadyTest.ANodeThatLostTheUploadsOfASealedDraftIsUnreadyUntilThatEnds`. `ARollOntoEmptyDisksKeepsEveryVersionAndASealedDraft` demanded readiness in just that state.
It now restarts all nodes first, so that only the sealed copy is at stake.
