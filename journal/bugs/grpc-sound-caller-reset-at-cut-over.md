# A sound gRPC caller's answer was reset at a cut-over

Found by a model tester of recent fixes, whose script was lost; the case was rebuilt from its title. A caller that paused as a whole for 0.5 s, or whose bytes took that long on the link, lost a large answer
if a newer one waited behind it.

[The rule for unread answers](grpc-paused-ranker-blocks-cut-over.md) took an open window of the connection to mean that the caller was reading. But that window may have been opened long before.
The router now pings behind a shut window, once in 0.25 s and one at a time. It resets the call only after three answers, which show that the caller has every byte and has left that window shut.

A longer timeout would have been another guess at the link, and would hold up the others behind a paused ranker.

**Cost.** Up to three pings each time a window stays shut. The others wait one round trip longer, or three on a link slower than the pings.

**What remains.** Behind a proxy, a slow ranker for which it opens no window in 0.5 s looks like a paused one. Waiting longer would hold up every other ranker behind a paused one.
`GrpcServiceTest.KnownGapASlowCallerBehindAProxyLosesItsAnswerAtACutOver` shows it. Two attempts were built, in `experiments/slow-grpc-callers`, and lost.

| Attempt | The slow caller | The other one |
|---|---|---|
| Reset only when a waiting call has under 2 s left | Has longer to read | With a deadline of 10 s, it waited 8 s beside a paused ranker. A caller that stops reading must stall nobody. |
| Let the newer answer pass, and reset nothing | Keeps its answer | It waited 0.75 s. But the connection then gives an older version after a newer one, and both calls may be one ranker's. |

Test: `GrpcServiceTest.AnOlderAnswerThatHasNotReachedItsCallerIsNotReset`. The test caller of `NorDoesOneThatIsNotRead` now answers pings, as a proxy does.
