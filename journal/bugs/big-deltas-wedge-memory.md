# Large deltas left memory that nothing could use

**Found by** a model tester of the store. With two thirds of the slots free, a rebuild and a large delta were refused.

**Cause.** A draft reserved its rows as new memory, and a repack had no room.

**Fix.** A draft that does not fit counts the free slots of its tables, and a rebuild is then built in them. Giving blocks back was rejected: a few live rows pin each.

**Test.** `Footprint.TheSlotsThatLargeDeltasLeftServeDeltasAndRebuilds`.

**Cost.** Such a rebuild is not staged, so it seals more slowly. Other tables still cannot use those slots until a repack fits.
