# Keeping commands in order

A caller repeats a command that got no answer, and the kernel may deliver the first copy a minute later. A leader may be deposed without knowing it, and a save may finish
long after its caller was turned away. Each of these let a confirmed `pin` be lost, or a refused `drop-model` happen.

## Options

These were weighed by reading; only the last was built.

| Option | Why not |
|---|---|
| Check the lease's age before answering. | A pause can follow the check. Only a guarded write fences. |
| Reset a connection whose call timed out. | The call may already be queued at the leader. |
| Remember each attempt that took effect. | It misses a copy whose caller gave up or was killed, and a bounded list forgets. |
| After any unanswered try, fail only with `unknown_outcome`. | Alone, one dead standby would turn every refusal into that. |
| Refuse a command if any other came since it was sent. | One team's loop of pins could starve another's. |
| **A ticket: the attempt, and the count of commands when this copy was sent.** | |

## The rule

The catalog counts commands, and keeps the attempt and the subject of the last 256. A known attempt succeeds again and does nothing. A copy is turned away if a command on its subject
came after its count, or if the list no longer reaches back that far, so forgetting is safe. A caller that is still there asks again with a new count.

The count comes from a status, which also finds the leader. So the command itself goes to one controller that has just answered, and only that try can leave doubt. The leader
answers `not_leader` only if it has not applied the command, and `unavailable` if it has and the save is in doubt.

Recording a command changes the catalog, so even a `pin` of a pinned version waits for the witnesses and etcd.

## Cost

One more round trip and a roll call for each command, one save for a command that changes nothing, and up to 7 KiB in the catalog. More commands end in `unknown_outcome`.
Release 6ff5b9c's commands carry no count, so a late copy of one of theirs that never took effect is still accepted.
