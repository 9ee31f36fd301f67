# One model's open drafts stopped another's publishes

**Found by** a model that listed the known faults, and wrote a check for this one.

**Cause.** The limit of 64 open drafts was for the cluster.

**Fix.** It is for each model.

**Test.** `IsolationTest.OpenDraftsAreCountedByModel`.

**Cost.** More drafts can be open. The catalog's size and the nodes' memory still bound them.
