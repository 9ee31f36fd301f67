# A refused question counted as "the version is current"

**Found by** a model tester of the clients. With `sheaf limit NAME --ids-per-s 0`, a lookup whose rows were all cached got the old version for up to 1.8 s after a
publish had returned.

**Cause.** A cached lookup makes a call for no rows, to hear whether its version is current. The batch took any end of that call for a yes: a refusal, silence
until the deadline, or no server in reach. That was [a choice](../one-read-call.md), made so that cached rows outlive the servers.

**Options.**

| Option | Outcome |
|---|---|
| Servers answer empty calls whatever the limit | Rejected: a limit of 0 must refuse everything, and silence would still pass. |
| Fail when the one empty call fails | Rejected: a lookup would depend on a shard that it does not need. |
| Any node answers an empty call, for any shard | Rejected: earlier nodes refuse it, so a rolling upgrade would fail lookups. |
| Ask one shard after another, and fail only if none answers | Chosen. |

**Fix.** `PendingBatch` gives a whole answer only on a server's word. The next shard is asked when a question fails, or after a quarter of the deadline or 250 ms.
A cached lookup that shares a batch with one that needs a dead shard gets a question of its own. "Unknown table" needs the word too, since the table may be new.
A node that says that it is cut off is believed only when no other is in reach, or answers [in time](doubted-word-wins-before-deadline.md): it may be a shard's last survivor, but more often has
peers that know better. Asking just once more was tried first, and failed when two replicas were cut off together.

**Tests.** In `read_path_test.cc`: `ACachedLookupFailsIfNoNodeWillSayThatItsVersionIsCurrent`, `ACachedLookupNeedsOnlyOneShardThatAnswers` and
`ANodeThatSaysItIsCutOffIsBelievedOnlyIfNobodyKnowsBetter`.

**Cost.** A reader that reaches no shard node now fails, with every row cached.

**What is left.** A node that [is cut off](node-just-cut-off.md) is still believed if no other answers, as promise 3 demands.
