# A rank's leftover passed if its folder was a link

**Found by** a model tester of recent fixes.

**Cause.** [The comparison with other ranks](seal-keeps-leftover-rank-in-draft.md) looked a file up by its real path, which the seal lacks.

**Fix.** It uses the name under which the seal was found to list it.

**Test.** `SealTest.TellsTheControllerWhichSavesMadeAPartsTables`.
