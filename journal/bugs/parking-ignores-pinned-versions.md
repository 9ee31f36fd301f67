# A parked copy took the room of a pinned version

**Found by** a model tester. Nodes had room for two kept versions, a pinned one and a rebuild. With one replica of each shard down, every rebuild failed with `no_space`.

**Cause.** `ParkingRoom` counted `keep_versions` and a rebuild, and no pinned or held version. So seated nodes reserved room for another shard's copy, and then had none for their own.

**Fix.** Pinned and held versions count too, as far as the node's reported memory and the draft's rows bear them out. Counting each in full was rejected:
pinned deltas share their rows, so nodes with ample room would have refused the third copy.

**Cost.** Such a publish has two copies of the shard, unless there is a spare.

**Left.** A pinned version that is still among the newest, or shares their rows, takes no more room yet. A copy that is parked then can be in the way of a later rebuild in the same outage. `ParkingKnownGap` pins that.

**Tests.** `Parking.LeavesASeatedNodeTheRoomOfAPinnedVersion`, and `APinThatTakesNoMemoryCostsNoCopy` for the rejected fix.
