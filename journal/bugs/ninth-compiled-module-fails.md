# The ninth compiled module failed

**Found by** a model tester of recent fixes. Equal modules reached PyTorch's limit on graphs.

**Cause.** [A guard on each module's identity](compiled-model-forgets-dimensions.md) brought it. We had taken that for a mere cost.

**Fix.** Compiling one module gives the equal ones its dimensions, and later ones ask as they are made. They then share a graph.

**Test.** `test_any_number_of_equal_modules_can_be_compiled`.
