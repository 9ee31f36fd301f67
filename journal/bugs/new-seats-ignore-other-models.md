# New seats were sized for the first model that was rebalanced

**Found by** a model tester. A tiny model's rebalance seated two spares of 15 MB while large ones stood idle. The large model's rebalance then failed with `no_space` each time.

**Cause.** All models share the seats, but the [tiers](rebalance-seats-middling-spares.md) counted only the draft's model.

**Fix.** The steps of memory also count an even share of every other model's current version. That is an estimate, since a model's next plan may have other lanes.

**Cost.** Room for a model that never moves may outrank a zone or a wish.

**Test.** `SpareSizes.NewSeatsLeaveRoomForTheModelsThatHaveYetToMove`.
