# A model that did not fit in the routers cost the others

**Found by** a model tester, who attacked [the fix](new-model-gets-idle-routers-killed.md) that refuses such a model. Before it, the router was killed.

**Fixed.** Plain connections were charged as if they had TLS, so the refusal came at a third of the memory. After a restart the models got their room by name, and the oldest lost it.
Our fix took them by serial, which a second tester found to be random, and our test had counted its serials up. A router's view now has an appended list of the models by age.
By reading, a list of models left the unserved one out with no mark. It is now marked.

**Publishes waited.** Such a router reported no version at all, so it met no lease's terms, and every publish waited 15 s for it. It now reports the models that it serves.
A publish of the other model can then return before that has an engine. So an engine uses the router's lease only once it has caught up with the view in which it started, and until then the nodes confirm its lookups.
A list of models is marked meanwhile. Our first try marked it for every new model too, which brought back [an older bug](new-model-marks-model-list.md) until a tester's script showed that.

**Kept.** After a restart the router is unready. To call it ready would let a rollout onto smaller routers take a model from all of them.

**Tests.** `SmallRouterTest`, `LeasedRouterTest`, and `ALeaseSpeaksForALateEngineOnlyOnceItHasCaughtUp`.
