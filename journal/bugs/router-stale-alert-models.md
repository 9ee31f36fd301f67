# `SheafRouterStale` never fired for a named model

Found by a model tester of the operator's tools. The rule compared a router with the default model's version. It now takes the highest of all models.

Test: "a router that misses a cut-over" in `alerts_test.yml`, whose newest version is now a named model's.
