# A second seal fetched a rebuild twice

**Found by** a model tester of the control plane. The rebuild was aborted for lack of memory on the replica that had missed its upload.

**Cause.** The draft's first candidate stayed in memory, but was not offered as a base.

**Fix.** It is offered first.

**Test.** `NodeTest.FetchesNoRowAgainForADraftThatIsSealedASecondTime`.

**Cost.** None.
