# A model's later table forgot its predecessor

**Found by** a model tester. `green` was made with `--like blue`. Its second table had lost its IDs, and was published.

**Cause.** Each publish chose afresh, and never read the recorded predecessor.

**Fix.** That one is the default while it exists.

**Test.** `InputRecordsTest.ALaterTableKeepsThePredecessorThatWasNamed`.
