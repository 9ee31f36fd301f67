# A lookup failed with another that needed a hung shard

**Found by** `ACachedLookupNeedsOnlyOneShardThatAnswers`, once, under ThreadSanitizer. A client put two lookups in one call to a router. One was cached there, and the other needed a shard whose nodes answered probes and no calls. Both failed after 52 s.

**Cause.** A client parts such lookups when a router says that a shard is silent. A shard that answers anything counted as only late, so that overload is not taken for an outage.

**Fixed** for long waits: a router also calls a shard silent once it has left a call unanswered for 2 s while others answered. `FlightTest.OrIfTheyHaveAnsweredOnlyProbesForSeconds` fails without that. The chance meeting itself was not staged again.

With a shorter deadline, lookups that share a routed call still share a late shard's fate. Parting them there would multiply calls in an overload.
