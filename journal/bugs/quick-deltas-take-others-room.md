# A quick run of deltas took another model's room

**Found by** a model tester. Ten small deltas within `retire_after_s` were all accepted, and another model's delta then got `no_space`.

**Cause.** A model's footprint counted a delta's memory only for pinned and held versions, so those that waited to retire never used up its own room.

**Fix.** Every version beyond `keep_versions` counts as one delta. The tester also proposed to compare the store's whole reservation with the room. That includes an arena's least growth, so by arithmetic it would refuse the delta of 5% that the room is for.

**Cost.** On a node that is too full for all the rooms, a model's next delta is refused until its last extra version has retired. **Test.** `ModelRoom.VersionsThatWaitToRetireUseUpTheirModelsOwnRoom`.
