# A lookup was lost to a paused router just after the other had restarted

**Found by** a model tester, from a line in the journal: six to eight of ten quiet clients lost one with a deadline of 1 s.

**Cause.** The wait before dialling the restarted router had grown to 5 s. Only a connection that closed cut such waits short.

**Fix.** So does one that falls silent under a call, once for each silence, lest dead servers be dialled without pause.

**Test.** `ASilentPeerHurriesTheDialsOfTheOthersOnce`.
