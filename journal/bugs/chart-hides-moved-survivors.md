# Under the chart, last replicas that restart serve nobody

**Found by** a new step of `make test-kubernetes`, which was written to show that [an unready last replica](last-survivor-never-ready.md) still serves. A model tester had it as a lead.

**How it showed.** With the controllers and two zones away, the third zone's pods were deleted. They came back with their rows, and no new reader got an answer in 400 s.

**Cause.** A pod gets a new address, which only a controller records. A reader finds a moved node if that is one of its seeds, and the chart's seeds were the first pod of each zone.

**Fix.** The shard nodes' own service is a fourth seed. Its name has every pod's address, ready or not, and [a name with several addresses is several servers](../one-name-many-servers.md).
Listing each pod would have restarted them all whenever `shards` changes.

**Cost.** One more query of the name server for each process. A reader asks only a few of a name's addresses at a time, so finding 180 moved nodes will take longer than finding the eight that were tried.

**Test.** `restart_the_last_replicas_alone`, which failed without the fix. With eight shards, five runs of five passed. In four, the first lookup was answered after 7 to 8 s. The first run had no timers, and its whole step took 168 s in place of 22, on a loaded machine: that is untraced.
