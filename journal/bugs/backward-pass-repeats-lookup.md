# A backward pass that recomputes can read another version

**Found by** a model tester. With `activation_memory_budget=0`, a publish between the two passes gave a gradient from other rows than the loss had. `torch.utils.checkpoint` does the same. Release `cb1553f8` has it too.

**Cause.** PyTorch takes the lookup for a pure function of its saved inputs.

| Option | Outcome |
|---|---|
| Tag each traced lookup `MUST_SAVE` | [Built](../../experiments/backward-lookups/must_save.py). It mends a compiled checkpoint. A budget of 0 ignores the tag, and an eager checkpoint runs the module again. Not shipped. |
| Repeat the lookup at the first one's version | Not built. The operator's schema has no version, and nothing of the first call reaches an eager checkpoint's second. |

We found that budgets of 0.05 and 0.5 can fail to compile, since the partitioner cannot size [our assertion](aot-model-ignores-failed-lookup.md). That fix brought it: release `cb1553f8` repeats the lookup instead.

**Fix.** [The forward pass's answers are kept](../never-looking-up-twice.md).

**Test.** `tests/interfaces/test_torch_training.py`.
