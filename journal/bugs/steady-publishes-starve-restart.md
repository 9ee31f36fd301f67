# A stream of drafts kept every node from restarting

2027-01-09. Code: `JudgeStop`, `StopTurn`. Test: `tests/scenarios/test_restart_beside_drafts.py`.

A node was never safe to stop while it held an open draft, and every node holds every draft. So with publishes that overlap, `sheaf cluster restart` gave up after 120 s, and
`safe-to-stop --wait-s`, which the chart's rollout uses, would wait for a day. [The outside checker](../recording-every-interface.md) met it.

| Option | Why not; only the last was built |
|---|---|
| Queue new drafts behind the waiter | One long or abandoned draft would then stop every model's deltas. |
| Ignore drafts, and rely on `/ready` | It helps only callers who can probe every node. |
| Allow the stop if the peers have received as many rows | The counts differ throughout an upload, and a retry inflates them. |
| Allow it if the peers have run since the draft began | Hours of upload would lose a replica, where they used to be awaited. |
| **Await the drafts that were open when the wait began** | |

The later drafts lose one holder, as they always could under a reservation. They must not lose a second. So a verdict gives a turn only when nothing but drafts is in the way,
and the turn holds the sum of the sessions of the replicas that would stay. A restart of one, or an election, changes that sum, and the wait begins again.

The caller carries the turn, so the leader keeps nothing and a caller that dies holds up nobody. An older leader gives none, and behaves as before.

The test keeps one or two drafts open throughout, and commits each. The old code had not ended after 120 s.
