# A restored model stayed dropped for running clients

**Found by** a model tester, by starting first the one node whose snapshot was older than the model.

**Cause.** The first view lacked the model, which set an outage. The next had it, and cleared only the reason for the outage.

**Fix.** The outage follows from the present view. [The design](../verdicts-and-their-evidence.md) has the options.

**Test.** `AModelThatComesBackIsReadAgainThoughOnlyARouterTellsOfIt`.
