# A PyTorch operator that no compiler folds

2027-01-08

## The problem

Production rankers are exported, and a lookup from Python [cannot be traced](bugs/trace-freezes-rows.md). A plain operator of 41 lines on the C API exports and runs.
But it is tied to one build of PyTorch, and compilers take it for a pure function, so they may keep its rows through a cut-over.

## Keeping compilers off it

The test's ranker makes two equal lookups, and one of constant IDs. After a publish it checks the three versions, and counts lookups with the profiler.
Of its 14 ways to copy or compile a model, on PyTorch 2.10:

| Design | Ways that fail |
|---|---|
| A pure operator | 6. Frozen TorchScript, scripted or traced, frozen Inductor, `fx` and scripted `fx` keep the old version's rows. Full-graph `torch.compile` merges two lookups. |
| It also takes a new `torch.empty` | 4. Inductor leaves it alone, but TorchScript still folds. |
| A second operator writes to that tensor first, and constants become `fx` proxies | 0. Chosen. |

`fx` runs any call that has no proxy among its arguments, whatever its schema. So the module finds its tracer on the stack, and makes one.

Not built:

- **Tags, effects and conservative alias analysis.** Each stops only some compilers, effects are private, and the stable C interface has none of them.
- **A lookup that itself writes to an argument.** Functionalisation takes no such operator that returns a list.
- **A counter in a buffer of the module.** It would order lookups too, but threads would share it, and `.to(device)` would move it.

[Another fix](bugs/compiler-swaps-lookups.md) keeps a graph's lookups in order. Features that must share a version belong in one module.

## One library for every PyTorch

PyTorch's C++ interface changes with each release. Its stable C interface has had strings and lists since 2.10, and the operator needs 25 of its functions.
They are declared in `stable_abi.h`, and linked against an empty `libtorch_cpu.so`, so neither package needs PyTorch to build. A test holds the declarations against the real ones.
PyTorch's own wrappers would need its headers, and those of 2.10 never free their copy of a string argument.

The same binary passed the tests on conda-forge's 2.10.0 and 2.14.1. CI runs only the first. PyPI's builds, and CUDA, were not tried.

## The cluster and the dimensions

A graph holds a hash of the configuration's path. The process that made the module knows what that stands for, and any other reads `SHEAF_CLUSTER`.
A random token for each module would miss Inductor's cache at every start. A plain hash [let another process bind it](bugs/exported-model-leaves-its-cluster.md), so saved graphs now have a salted one.

Dimensions are arguments of the operator, since a compiled graph would read past a table that had become narrower. The element type is not, so a table can be quantised under a running model.

## Where its time goes

The process's CPU microseconds for one unpooled lookup, on a very busy machine: the median and the worst of nine alternating rounds.

| | 40 IDs of 4 features | 4,000 of 40 |
|---|---|---|
| The Python client, with no tensors and no widening | 74 (105) | 276 (365) |
| The bare operator | 85 (119) | 432 (504) |
| The eager module | 118 (188) | 558 (629) |
| Making as many empty tensors from Python | 9 (13) | 95 (121) |

So two tensors for each feature may explain over half of the operator's excess. Views of one tensor would be cheaper, but compilers assume that results share no memory.
The module's own excess was not explained: the write and the check for a tracer take only 3 to 4 µs. Nothing was changed.

## Wrong guesses

- Results as two lists and two tensors crashed AOTInductor's code generator, which cannot find a data-dependent size in a nested list. They are one flat list.
- Pooling bags of one ID looked like a free way to get unpooled rows, but 0 + -0 is 0. The mode `kNone` copies the bytes.
- The guard against tracing read a private flag of `fx`, and took its absence for "not tracing". PyTorch 2.14 has no such flag, so rows were frozen in again, silently.
  Only running the tests on a second release showed it. A missing name now costs a walk of the stack.
- Making proxies in the module looked enough for `fx`. But unpickling a graph traces it again, and by then the module is gone, so a lookup of constant IDs kept its rows.
  Of 66 pairs of two ways to copy or compile, 6 did. The function and the operator that graphs name now make the proxy themselves.
