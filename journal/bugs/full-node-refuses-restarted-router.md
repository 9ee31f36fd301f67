# A full node never let a restarted router back in

**Found by** a model tester. Nodes of 256 MiB had 1,760 rankers' connections, three routers, and rows until a publish was refused. A router that restarted stayed unready, in four runs of four.

**Cause.** [Our bound on routers' connections](routers-links-get-full-nodes-killed.md) asked for a 32nd of the container beyond the ledger's margin. Publishes had taken that while the router was connected.

**Fix.** Routers may use a quarter of the margin, which no publish or client can take. The tester's script then passes.
Keeping as many places as routers once had was not built, since a node that restarts would not know them.

**Cost.** That much less margin: a full node of 256 MiB that 12 routers kept dialling stayed at 245 MiB. Routers beyond it are still turned away, and `status` does not say so.

**Test.** `ANodeWhoseMemoryIsFullTurnsRoutersAwayButNotOtherNodes`. `KnownGapARouterTakesAClientsPlace…` is expected to fail.
