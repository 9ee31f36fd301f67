# The scrub passed over an empty node's damaged list

**Found by** a model tester. A spare's damaged `copies` file was neither reported nor mended, and its next start called the list lost. No rows were at risk.

**Cause.** A node with no copies may have no list, so the scrub excused every failure to read it.

**Fix.** Only its absence is excused.

**Test.** `DamageTest.AScrubMendsTheListOfANodeWithNoCopies`. **Cost.** None.
