# A model that did not fit in the routers cost the others

**Found by** a model tester, who attacked [the fix](new-model-gets-idle-routers-killed.md) that refuses such a model. Before it, the router was killed.

**Fixed.** Plain connections were charged as if they had TLS, so the refusal came at a third of the memory. After a restart the models got their room by name, and the oldest lost it: they now go by age.
By reading, a list of models left the unserved one out with no mark. It is now marked.

**Still open.** Such a router meets no lease's terms, so every publish waits 15 s for it, and after a restart it is unready. To call it ready would let a rollout onto smaller routers take a model from all of them.
To give it a lease, its state must say which models it leaves out, and an engine that starts late must not inherit the lease. That was not built.

**Test.** `SmallRouterTest`, with `KnownGapAnUnservedModelHoldsUpTheOthersPublishes`.
