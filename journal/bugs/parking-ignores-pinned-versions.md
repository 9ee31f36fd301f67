# A parked copy took the room of a pinned version

**Found by** a model tester. Nodes had room for two kept versions, a pinned one and a rebuild. With one replica of each shard down, every rebuild failed with `no_space`.

**Cause.** `ParkingRoom` counted `keep_versions` and a rebuild, and no pinned or held version. So seated nodes reserved room for another shard's copy, and then had none for their own.

**Fix.** Pinned and held versions count too, as far as the node's reported memory and the draft's rows bear them out. Counting each in full was rejected:
pinned deltas share their rows, so nodes with ample room would have refused the third copy.

**Cost.** Such a publish has two copies of the shard, unless there is a spare.

**Later.** A pinned version that was still among the newest took no more room yet, so a copy that was parked then blocked the second rebuild after it. Now a draft that replaces tables
counts the pinned and held versions' tables, each once until it was replaced. `Parking.LeavesRoomForAPinnedVersionThatIsStillAmongTheNewest` shows it.

**Tests.** `Parking.LeavesASeatedNodeTheRoomOfAPinnedVersion`, and `APinThatTakesNoMemoryCostsNoCopy` for the rejected fix.
