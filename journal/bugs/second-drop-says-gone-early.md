# A second drop said `not_found` while readers still got rows

**Found by** a model tester, as a lead. It was then shown on one shard, with a replica that had lost the controllers. `drop-model` was killed after 0.3 s and run again, and said `not_found`.
In one round of three, 11 of 12 direct clients then read the model. So did 10 after a `discard`. The rows were exact.

**Cause.** Only the command that removed it [outwaited the nodes' leases](drop-skips-leaderless-node.md). But to a script that runs it again, `not_found` is the confirmation.

**Fix.** A drop or a discard that finds nothing joins the wait of the catalog's last removal. No reader got rows in 15 rounds, which included an election, routers, Python, and the command of 6ff5b9c.

**A wrong guess.** The first try had the waiting caller ask again with `unavailable`, as the first caller does. Its unit test passed, but the real command then ended in `unknown_outcome`.
The leader now uses the code that means "nothing happened".

**Cost.** Once a cluster has removed anything, a mistyped name can wait as long as a drop: 0.2 s in full health, 4 s beside such a replica, and 7 s with an election too.

**Tests.** `RemovalTest.AnotherCallerIsNotToldThatItIsGoneAnySooner` and `NorByANewLeader`.
