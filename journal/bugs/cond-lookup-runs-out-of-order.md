# A lookup in a branch could overtake an earlier one

**Found by** a model tester of recent fixes. Under `torch.compile`, one inside `torch.cond` had an older version than the lookup before it. One after a branch could overtake it too, and so could a loop's.

**Cause.** [The chain of lookups](compiler-swaps-lookups.md) is kept for each graph, and a branch is one of its own.

| Option | Outcome |
|---|---|
| Pass the last version through the branch's operands | Not built. It would change every branch in the process, since none shows its lookups until it is traced. |
| Refuse a graph with a lookup in a branch and any other | Not built. A branch's backward pass is a second one, so it would stop training. |
| After tracing, pass an input of each step through a `where` that needs a result of the step before | **Chosen.** It changes no value, and only graphs with such a branch or loop. |

**Cost.** A copy of the condition, or else of the first operand, and a count over the branch's first result. A branch or loop that takes or returns no tensor on the CPU is refused beside other lookups.

**What it broke.** A model tester found that its first form refused an empty batch, and could not compile an operand of uint64. `test_a_branch_may_have_empty_or_unsigned_tensors` has both.

**Test.** `test_inductor_keeps_lookups_in_their_order`, which its first form also passed on PyTorch 2.13. Dynamic shapes, gradients and saved programs were tried once.
