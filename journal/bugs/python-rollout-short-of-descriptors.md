# Short of descriptors, Python's commands raised RuntimeError

**Found by** a model tester of the clients, with `models()` and `pin()`. **Cause.** Only publishing turned a shortage into a status.

**Fix.** All commands do: `no_space` while connecting, and `unknown_outcome` after. **Test.** `test_a_command_that_is_short_of_descriptors_says_so`.
