# A leader that could send only small packets kept the lead

**Found by** a model tester. Its first large save never reached the witnesses, and every command failed for 70 s beside two sound standbys.

**Cause.** It made way only for silent nodes, but each one timed out, connected again and got its small heartbeat through.

**Fix.** It makes way once most witnesses have reported since a save began, and after 6 s still have not taken it. It goes by what they have taken and not what they have synced, so slow disks cause no elections.

**Test.** `Fitness.ALeaderMakesWayIfItsSavesDoNotReachWitnessesThatReport`.
