# Four full spares made a publish settle for two copies

**Found by** a model tester. With a replica away, four spares refused its copy for want of memory, and the publish was confirmed at once, though seated nodes had room. The loss of two disks then lost the version.

**Cause.** Spares are asked first whatever their memory, and those that refused counted towards the limit of four stand-ins.

**Fix.** After a refusal, nodes that report enough free memory are asked first. The report only orders the nodes, since one that looks full may be about to free some. Twelve refusals do not count towards the limit.

**Cost.** A node that refused stays among the version's holders, so a shard can list 16 stand-ins.

**Left.** That bound keeps the catalog small. A publish still settles for two copies if 16 nodes refuse, though they reported room. `ParkingKnownGap` pins that.

**Tests.** `Parking.SparesThatRefuseDoNotUseUpTheTries` and `ANodeWithRoomIsFoundBehindManyFullSpares`.
