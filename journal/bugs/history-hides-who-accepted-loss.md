# `history` credited an accepted loss to the controller

**Found by** a model tester of the operator's tools.

**Cause.** An event takes the name of whoever is being served. An accepted loss and an early `--next-version` are applied in a later tick, when nobody is. The leader's own skip after a claim is applied
while a trainer begins a draft, and took that trainer's name.

**Fix.** The caller is kept with the request, and the skip names the controller.

**Test.** `Recovery.HistoryNamesWhoAcceptedALossOrAskedForARestoreEarly`.
