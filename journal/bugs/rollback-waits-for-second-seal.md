# A rollback waited for another draft's second seal

**Found by** a model tester of partitions and pauses. For the 26 s in which a replica fetched a rebuild again, no model could roll back.

**Cause.** The cluster had one place for a proposal, and a draft kept it through its second seal.

**Fix.** The turn that a second seal keeps is its model's, and a rollback passes it. Only the short step from taking a number to publishing
it is still one at a time in the cluster. A draft checks its base again before it takes its number.

**Test.** `IsolationTest.ASecondSealHoldsUpNeitherAnotherModelNorARollback`.

**Cost.** A rollback can cause a third seal.
