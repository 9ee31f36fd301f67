# One model's held versions filled the catalog for all

**Found by** a model that listed the known faults; another showed it on a local cluster. A model of 2,000 tables held versions until it was refused.
The default model's next publish, of 700 tables, was then refused too, for as long as those versions were held.

**Cause.** The limit of 16 MiB was first come, first served.

**Fix.** A draft may take the catalog past the limit if it leaves as much of the next quarter free as its own model takes. After one model has
filled 16 MiB, another can still have about 2 MiB, the next about 1 MiB, and so on. Nothing that fitted before is refused.

| Option | Verdict |
|---|---|
| An equal share for each of 33 models | Half a MiB refuses large models that publish today. |
| Keep the last quarter of the limit from the largest model | The same, for a model above 12 MiB. |
| Room above the limit, for those that take little | Chosen. Rollbacks and drops already went there. |

**Test.** `IsolationTest.AModelThatFillsTheCatalogDoesNotStopASmallOnesPublishes`.

**Cost.** Plain publishes can take the catalog towards 20 MiB, so a rollback may sooner retire its own model's oldest versions. The bound stays 24 MiB.
A second large model is still refused, and so is everyone once the full model's own drops and rollbacks have used that quarter.
