# A new cluster drained a node that it needed

Found by the simulation, in seed 4207 of 10,000, after other fixes had changed its draws. A cluster with no spare had yet to begin its first draft. One node was
away for long enough to lose its seat, so its drain needed no successor and was accepted. When it returned it could not be seated, and the first publish waited
for ever.

**Fix.** Before the first draft, a drain is refused if it would leave fewer nodes than seats.

**Test.** `Seating.ANewClusterCannotDrainANodeThatItsSeatsWillNeed`. The seed passes too.
