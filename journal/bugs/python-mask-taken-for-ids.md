# A list of bools was taken for the IDs 0 and 1

A lead from a model tester. `deleted={"t": [True, False]}` deleted rows 0 and 1, and a lookup of such a mask returned them. An array of bools was refused
already, but a list went through `operator.index`, which takes Python's bools and PyTorch's. Both are now refused, wherever IDs or lengths are taken.

Test: `test_a_mask_is_not_taken_for_ids`.
