# A quantised table stopped old publishers

**Found by** a model tester. A publisher of `58e08e7` called the leader's answer malformed, and left a draft open at each try.

**Cause.** The answer has the model's manifest, with a type that it does not know.

**Fix.** It is told to upgrade, before a draft is made. Leaving those tables out of the manifest was rejected, since a diff reads by it.

**Test.** `InputRecordsTest.APublisherThatKnowsNoQuantisedRowsIsToldToUpgrade`.
