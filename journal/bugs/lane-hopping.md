# A client hopped from lane to lane for ever

**Found by** a model tester of values and versions. After a 3 s outage, on a network where a new connection takes over half of the deadline, no lookup succeeded again.

**Cause.** Any failed shard call moved the client to the next lane, and closed the last lane's connections, open or not. The next call found nothing connected yet, failed, and moved it again.

**Fix.** All in `PathChooser::OnShardLost`.

- The client stays in a lane for 250 ms at least, and twice as long after each further move, up to 8 s. So some stay outlasts any handshake. Waiting for dials to fail was considered and
  not built: a dial counts as failed after 250 ms, so a slower network would loop again.
- It keeps the last lane's connections for 16 s, so calls that are out can end.
- It moves only for a shard of its own lane, and for refusals of an older or held version only once they have gone on for a second.

**Tests.** In `BatchRunnerTest`: `ItStaysLongerInEachLaneWhileAllFail`, `ALaneThatIsLeftKeepsItsConnectionsForAWhile`, `ADeadWideShardIsNoReasonToLeaveTheLane` and
`NorIsTheRefusalOfAVersionThatHasJustGone`.

**Cost.** Passing a second dead lane takes 250 ms longer, and a third 500 ms. Two lanes' connections are open for a while.
