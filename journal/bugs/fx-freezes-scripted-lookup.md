# torch.fx froze a scripted lookup

**Found by** a model tester. A traced model kept the rows of fixed IDs through a publish, if its `Embeddings` was scripted.

**Cause.** Both guards were in Python, which TorchScript does not run.

**Fix.** `Tracer.trace` is wrapped to set a flag of its thread, and the operator refuses while that is set. So it does in Inductor's `constant_fold`, which froze a traced graph's rows too. Calling Python from the operator would have taken the GIL at each lookup.

**Test.** `test_fx_refuses_to_freeze_a_scripted_lookup`.

The tester also saw `CSEPass` merge two equal lookups. That pass is only for graphs that write nothing, no compiler runs it, and both results are one real answer.
