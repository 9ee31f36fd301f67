# A draft mixed two saves if its folder was sealed between the parts

**Found by** a model tester of recent fixes. A dead rank's old rows were served.

**Cause.** [The rule's new evidence](../exact-seals.md#evidence-in-place-of-names) brought it. Only parts under the very same seal were compared.

**Fix.** A seal names the first from which it descends, and all parts with that one are compared. `--as-is` starts anew.

**Cost.** Ranks' folders that were all copied from one sealed folder, and are then sealed one by one, need `--as-is` once.

**Test.** `test_a_drafts_parts_are_compared_across_seals`.
