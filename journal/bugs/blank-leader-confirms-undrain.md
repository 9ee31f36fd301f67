# A leader that had lost its catalog confirmed `undrain`

**Found by** a model that read the control plane. etcd is erased, the nodes are down, and a drained node reports with an empty disk. The leader's blank catalog
has it as a spare, so `undrain` succeeds. When the others return with their catalog, the node is draining.

**Cause.** Commands on nodes were excused from the check that the other commands have, since they must not found the cluster.

**Fix.** They have the check, and still found nothing. Undoing a drain of the blank catalog itself stays allowed, since a new cluster may need that node. A leader
that has a catalog but no proof already refused both commands.

**Left.** A catalog has no witnesses until the cluster is founded, so a drain from before that is lost with etcd. No node has rows then. `Seating.KnownGapADrainFromBefore…` pins it.

**Test.** `Seating.ALeaderThatHasLostItsCatalogConfirmsNoUndrain`.

**Since closed** [by design](../founding-on-request.md). A blank leader takes no command but `sheaf init`.
