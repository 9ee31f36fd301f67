# A node that heard nobody, or had just started, followed an unstamped clone

**Found by** a model tester for the lone node, which we had listed as beyond repair. A new simulation, with a clone beside the cluster, found the rest: 11 of 100 seeds failed, many of them beside a healthy leader.

**Cause.** A node that no witness bore out believed any caller. One that had just started had no leader's word yet, so it took a clone's notice, or gave way as if its loss had been accepted.

**Fix.** A node heeds callers and notices only once it has tried each of its controllers in vain. Alone, it believes none of them that a member has moved. That rule for lone nodes, by itself, left 18 of 200 seeds failing.

**Cost.** A node that is away while both the controllers and a witness move, and whose file names none of the new addresses, serves with a mark until its file is corrected.

**Tests.** `clone_simulation`, `test_a_lone_spare_does_not_take_an_unstamped_copy_for_its_own`, `NodeLeaseTest.NorDoesOneThatHasJustStarted…` and `NorDoesOneThatHearsNobody…`.
`RecoveredCallerTest.ANodeFollowsWitnessesThatHaveLeft…` demanded the belief, and now demands a seed's word.

[Witnesses with no leader](witnesses-give-way-to-clone.md) came later.
