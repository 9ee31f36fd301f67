# One replica that was short of memory stopped every rebuild

**Found by** a model tester of unproven suspicions. Killing that replica let the rebuild through.

**Cause.** Any replica's lack of memory ended the draft, though a failed disk is left behind.

**Fix.** Both are left behind, and the third copy is parked. The draft is still refused with `no_space`, before any row is sent, once fewer
than two live replicas of a shard have the room.

**Test.** `Publication.OneReplicaThatIsShortOfMemoryIsLeftBehindAndItsCopyParked`, `AMemoryShortfallIsRefusedBeforeAnyRowIsSent`.

**Cost.** With nowhere to park, such a shard has two copies until the replica has room. The replica keeps its seat.
