# Inductor ran a model's lookups backwards

**Found** by a model's reading of [the operator's design](../torch-operator.md), and never reproduced until a model used its largest lookup last. The profiler then showed three lookups in reverse, under `torch.compile` and in a package.
At a cut-over, a later lookup would have had an older version than an earlier one.

**Cause.** Nothing tied two lookups together, and Inductor moves work to lower the peak of memory.

| Option | Outcome |
|---|---|
| Register the lookup as an ordered effect | Built. PyTorch 2.10 still reversed them. |
| Turn `reorder_for_peak_memory` off | It kept the order, but changes every model in the process, and other passes may move work. |
| While a graph is traced, add each lookup's version to the next one's moment | **Chosen.** No compiler can ignore a true dependency. It held in all 17 ways to copy or compile. |

**Test.** `test_inductor_keeps_lookups_in_their_order`. Its file also passed on PyTorch 2.14.1.

**Cost.** One addition for each lookup after a graph's first. [Branches](cond-lookup-runs-out-of-order.md) needed more.

**Caches.** PyTorch knows a compiled graph by what Dynamo saw, which is before the chain is added. One that release `cb1553f8` cached is not reused, since it lacks [the assertion](aot-model-ignores-failed-lookup.md).
With only the chain taken out, the stale graph was reused. So a later change to the chain must change `_lookup` too. Graphs with a branch or loop are not cached.
