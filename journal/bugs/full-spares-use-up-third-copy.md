# Four full spares made a publish settle for two copies

**Found by** a model tester. With a replica away, four spares refused its copy for want of memory, and the publish was confirmed at once, though seated nodes had room. The loss of two disks then lost the version.

**Cause.** Spares are asked first whatever their memory, and those that refused counted towards the limit of four stand-ins.

**Fix.** After a refusal, nodes that report enough free memory are asked first. The report only orders the nodes, since one that looks full may be about to free some. Twelve refusals do not count towards the limit.

**Cost.** A node that refused stays among the version's holders, so a shard can list 16 stand-ins.

**Later.** A publish still settled after 16 refusals, until [those that refuse were unlisted](slow-parking-settles-for-two.md).

**Tests.** `Parking.SparesThatRefuseDoNotUseUpTheTries` and `ANodeWithRoomIsFoundBehindManyFullSpares`.
