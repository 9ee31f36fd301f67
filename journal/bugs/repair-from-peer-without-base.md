# A repair took a whole copy from a peer that lacked the base

**Found by** seed 2374 of the simulation, once the rule on memory had been narrowed. A wiped replica refilled into 7,616 bytes what a peer held in 5,760.
Real processes showed it too. With one replica behind by a delta, 4 of 10 refills of another took 16.6 MB and not 10.9.

**Cause.** A fetch took the first offer. Only a peer that holds both versions can send their difference, and one that is behind, or has lost its seat,
may have the older alone. That version then came whole, and shared no memory with the newer until one retired.

**Fix.** An offer says how many of the caller's versions the peer lacks. If none, it is taken at once. Otherwise the fetch hears each peer once, and takes the one that lacks fewest.
All 10 refills now take 10.9 MB. The fix changes the seed's course before the wipe, so its passing shows nothing. With the fix switched on just before the wipe, it refills into 5,696 bytes.

**Wrong guesses.** That the second fetch had listed its bases before the first one ended. A trace showed that it named the base, and that the offer had none.

**Test.** `NodeTest.FetchesFromThePeerThatHoldsItsBasesWhicheverAnswersFirst`.

**Cost.** If no peer that answers holds all the bases, a fetch starts up to 10 ms later for each peer, or 2 s later if one is silent.
`CopyOffer` has a new last field. An earlier release leaves it out, and its offer is taken at once, as before.

**Left.** If no peer that answers holds both versions, the copy still comes whole: a third copy matters more than its memory.
