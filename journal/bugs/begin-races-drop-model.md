# A publish that began as its model was dropped said that no draft had its key

**Found by** a model tester. The publish failed with `not_found`, and did not mention the drop. Nothing was lost.

**Cause.** The leader holds its answer to a Begin until the draft is open, and looked the draft up by its key. A drop aborts the draft and takes its key away.

**Fix.** It looks the draft up by its id, so the answer is `cancelled`, with the drop as the reason. There is no cost.

**Test.** `ModelsTest.ABeginThatADropOvertakesIsToldOfTheDrop`.
