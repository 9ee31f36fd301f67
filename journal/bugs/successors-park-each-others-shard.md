# Two successors parked each other's shard for ever

**Found by** a model tester. Neither had room to fetch its own.

**Cause.** A spare's limit was compared with the shard, whatever it parked.

**Fix.** Its other parked shards are taken off first, for successors and for new seats. At first that also barred a spare from the shards that it parks itself,
so after a zone was lost, one that had filled up with parked copies would never have got a seat.

**Test.** `Seating.ASpareGetsNoSeatThatDoesNotFitBesideWhatItParks`.
