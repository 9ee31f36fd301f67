# A router that missed a restore denied a model that survivors served

**Found by** a model tester of [the routers' memory of drops](doubting-router-cannot-tell-of-drop.md), which caused it. 18 of 20 lookups through routers failed.

**Cause.** A router forgets a drop when a view lists the model again, and one that reaches no node gets no view.

**Fix.** Such a router no longer says that the model was removed.

**Test.** The end of `Routers.OneThatSawADropTellsOfItEvenInDoubt`.
