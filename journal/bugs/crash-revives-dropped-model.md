# A crash brought a dropped model back

**Found by** a model tester. With syncs of 300 ms, everything was killed as `drop-model` or `discard` returned. The nodes came back first, and served the removed rows unmarked.

**Cause.** A removal waited until nodes knew of it, and not until they had stored it. The witnesses' records had it, but only a leader read those.

**Fix.** Nodes store a removal at once, and the command gives them up to 2 s for that. If that is not enough, a witness with the removal only in its record abstains, so the answers are marked.

**Test.** `NodeLeaseTest.NorDoThoseThatCrashedWithARemovalOnlyInTheirRecords`.

It is one case of [the rule for leases](../one-rule-for-leases.md), which has the options and the costs.
