# `sheaf.torch` takes a restored model for dropped (open)

**Found** as a model tester's lead. A model was dropped, the ranker connected to two others, and a restore brought the first back. Its lookups still failed. No row was wrong.

**Cause.** [Closing a dropped model's client](torch-keeps-every-dropped-model.md) keeps only its error.

| Option | Outcome |
|---|---|
| Connect again with the old floor | Built for that bug. An old module read a new model of the same name. |
| Connect again if the floor's version is still that model's | Not built. That version may have retired, or be later than the snapshots. |
| Connect again, and compare the model's first version | Not built. It should work, but C's interface does not give that number. |

The error now says to call `sheaf.torch.disconnect()`.

**Test.** `test_a_module_resumes_once_a_restore_brings_its_model_back` is expected to fail.
