# Nodes whose loss was accepted went on vouching

**Found by** a model tester. Two witnesses were only cut off from the leader. After `--accept-loss` and a publish, they gave 75 stale answers in 15 s, unmarked.

**Cause.** They are a majority of their own catalog, and look to themselves like a cluster whose control plane is down.

**Fix.** The command calls the named nodes, and refuses if one answers that the leader does not hear.

**Test.** `Reach.TheLossOfANodeThatOnlyTheLeaderDoesNotHearIsRefused`.

**Open** if the command cannot reach them either. [The decision](../histories-that-look-alike.md) has the options, and what is left.
