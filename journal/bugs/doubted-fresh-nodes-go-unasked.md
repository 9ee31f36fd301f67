# A reader took withdrawn rows without asking the nodes that knew better

**Found by** a model tester of [the fix for a leader without proof](unproved-leader-ends-pairs-cut-off.md), which widened it. One zone missed a rollback, a second died, and the leader changed.
Every node then said that it was cut off. 8 to 19 of 300 quiet clients read the withdrawn rows, though they reached the third zone, which had the rollback.

**Cause.** A server that had said "cut off" within 250 ms was not asked for a second opinion, and [probes renewed that word](old-doubt-hides-healthy-replicas.md). But a probe names no version, and one cut-off server may know more than another.
Routers in doubt were passed over in the same way. So was a server that had just answered for a snapshot, or had just told another batch of the newer version.

| Option | Outcome |
|---|---|
| Only stop probes from renewing the word | Rejected. A quiet client's lookup would ask every node in turn, and could run out of time before the right one. |
| Put the newest version in a probe's reply | Rejected. A probe names no model, and earlier servers would not send it. |
| Probe with the batch's own question | Chosen. All are still asked at once, and the protocol is unchanged. |

**Fix.** A server is passed over only if, within 250 ms, it was asked whether a version is current and required no newer one. A router that is cut off or behind would only hold the question, so its word still suffices.

**Cost.** While a reader gets only doubtful answers, each of its threads sends each unhealthy server up to four calls for no rows a second, beside the probes. A quiet client's lookup can wait for a router in doubt to ask its nodes.

**Left.** A server that learned of the version within the last 250 ms may not be asked. And a doubted word [must still do near the deadline](doubted-word-wins-before-deadline.md): on a busy machine, one of the tester's lookups took 113 ms of its 100, and was stale.

**Tests.** `AllInDoubtTest`.
