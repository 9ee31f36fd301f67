# A failed lookup strands threads that share a packaged model (open)

**Found by** a model tester. Four threads shared one `AOTIModelPackageLoader`. One lookup missed its deadline, and three threads slept until a later run succeeded.

**Cause.** PyTorch's `AOTInductorModelContainer::run` puts the model back after an exception, but wakes no waiter.

| Option | Outcome |
|---|---|
| Throw only in the operator | PyTorch 2.10 swallows that and wakes them, but [returns wrong scores](aot-model-ignores-failed-lookup.md). |
| Fail by an assertion in the graph | Built, for that bug. It throws inside the same `try`, and the threads still sleep. |
| Fail after the run, or wake them from the operator | No code of ours runs after it, and the stable interface has no handle on the container. |
| Return marked zeros | Refused: a model that ignores statuses would score them. |
| Rewrite PyTorch's header when a package is compiled | Not built. It would change every package that the process makes. |

The example and the manual give each thread its own loader.

**Test.** `test_threads_may_share_a_packaged_model_whose_lookups_fail` demands that those end, and is expected to fail for a shared one.

A loader with as many `num_runners` as threads is safe too, and shares its weights, since no thread ever waits. The test demands that as well.
