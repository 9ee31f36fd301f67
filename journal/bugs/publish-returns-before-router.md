# A publish returned while a healthy router served the version before it

**Found by** a model tester of the core, with no fault. Three publishes landed within one fill of a large cache: a model's, another's, and the first model's again.

**Cause.** A router reports one number for all models, and passes other models' numbers up to the next version of its own. While nodes hold versions back, a view shows only the last of them.
So the router passed a version of its own that it had never seen. A version that retires quickly hid in the same way.

**Fix.** A view lists the model's last 32 current numbers, retained or not (`View::served`). `ReadyThrough` stops before the next of those, and passes nothing if the list may not reach back far enough.

**Test.** `View.AReaderIsReadyForOtherModelsVersionsOnlyUpToTheNextOfItsOwn`, and `WhatItNoLongerRemembersIsNotGuessed`.

**Cost.** An appended field of up to 256 bytes in each view. A router beside earlier nodes behaves as before.
