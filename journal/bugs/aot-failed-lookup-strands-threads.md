# A failed lookup strands threads that share a packaged model (open)

**Found by** a model tester. Four threads shared one `AOTIModelPackageLoader`. One lookup missed its deadline, and three threads slept until a later run succeeded.

**Cause.** PyTorch's `AOTInductorModelContainer::run` puts the model back after an exception, but wakes no waiter. PyTorch 2.14.1 has the same code.

| Option | Outcome |
|---|---|
| Throw only in the operator | PyTorch 2.10 swallows that and wakes them, but [returns wrong scores](aot-model-ignores-failed-lookup.md). |
| Fail by an assertion in the graph | Built, for that bug. It throws inside the same `try`, and the threads still sleep. |
| Fail after the run, or wake them from the operator | No code of ours runs after it, and the stable interface has no handle on the container. |
| Return marked zeros | Refused: a model that ignores statuses would score them. |
| Put a lock round the run in the C++ that Inductor generates | [Built](../../experiments/aot-waiters/gate.py), and all four threads end. Not shipped: it edits the text of a private generator, and makes a loader's runners take turns. Their number is private to the container. |

The example and the manual give each thread its own loader.

**Test.** `test_threads_may_share_a_packaged_model_whose_lookups_fail` demands that those end, and is expected to fail for a shared one.

A loader with as many `num_runners` as threads is safe too, and shares its weights, since no thread ever waits. The test demands that as well.
