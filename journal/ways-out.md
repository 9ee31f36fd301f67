# Leaving a sick part behind

**Problem.** Trials on running clusters showed that one full disk failed every publish and rollback while `status` was
green, and that a blocked log, a wrong clock, a cut-off leader or moved controllers each stopped publishing. These are
choices between behaviours, so each was judged by repeating its fault. The rejected options were not built or timed.

**A failed disk is a missing replica; too little memory is still an error.** The durability rule already parks a third
copy for a replica that is down, so a sick one takes that path. A memory limit is a setting that every replica usually
shares, and is known before any row is sent, so it still refuses the draft. Both are `no_space` to the user, so the
node's disk layer marks its own in the message.

**Room for records.** A rollback writes no rows, but it does write the catalog, the witness record and the list of
copies. Only the witness record had a reserve. One reserve now lies under all three (`shard/guarded_disk`), and takes
its space back after each use, since whatever filled the disk would otherwise take it.

**Room in the catalog.** Other drafts must leave room for one more version. That alone is not enough: with a high
`keep_versions`, a drop uses the room and no version is due to retire. So a rollback or a drop may also retire the
oldest version early.

**The log is queued.** Tying the lease to the event loop would have replaced a blocked leader, but left every other
role to hang. A queue of 1 MiB removes the cause, and costs lines.

**Controllers find each other in etcd.** Passing on each controller's configured list fails when the one that has not
yet moved leads throughout, since it never reads the new addresses. Calls between controllers fail in the very partition
that matters. A note under a lease needs only etcd, and is written only when it changes.

**The leader also calls those that it does not hear.** Naming the controllers in heartbeat replies was not enough. In a test
that moved them seconds apart, a leader was killed before it had passed on the first move, and the router never found
the next. Letting standbys name them too would only narrow that window. The catalog already has every address, so every
3 s the leader sends its own to each silent node and router.

**A leader makes way on evidence.** Resigning whenever it cannot publish would change leaders for ever while nodes are
really down, just when an administrator needs one to accept a loss. Nodes that miss the leader try the standbys, so a
standby that keeps hearing one is the evidence. A standby sees no node's clock, so it knows only of jumps in its own.

**A lost old version is not retired.** After a shard was lost and every table published again, the replicas counted as
behind for lacking the old version. Retiring it would delete the other shards' copies on the word of disks that may only
be unmounted. So it stays, with a warning of its own, and no longer counts against the replicas.
