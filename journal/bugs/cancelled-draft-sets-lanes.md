# A cancelled draft set the lanes of later rebuilds

**Found by** a model tester of the control plane. After a cancelled draft with `--lanes 2`, the next rebuild stored each row twice.

**Cause.** The model took the lanes and the traffic when the draft opened.

**Fix.** The draft keeps both, and so does a held version. The model takes them when the version becomes current.

**Test.** `Admission.LanesAreRememberedOnlyOnceTheirVersionIsCurrent`.

**Cost.** None.
