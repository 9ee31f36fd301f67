# A delta was applied on a base that had never been served

**Found by** a model tester of the control plane. A held version was discarded, and a delta that named it as its base went onto the rows
before it.

**Cause.** Any retired number up to the current one passed as a base.

**Fix.** Each model lists the numbers that have been current in it, and any other base is refused. That also covers another model's numbers,
a dropped model's, and those lost in a restore. An upgraded catalog starts the list from its retained versions, its last outcomes, and the
last change to each table.

**Test.** `ServedTest.OnlyAVersionThatWasCurrentInTheModelIsABase`.

**Cost.** Up to 2,000 runs of numbers, 32 KB, for each model. An older base is refused, unless it is the last change to a served table.
