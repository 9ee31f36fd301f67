# A lone part was published as the whole table

Found by a model tester of the rules on input. `rank1-step1000.safetensors` or `rows-01.safetensors`, alone in its table's folder, was published with three quarters of the IDs
missing. The last release refused it; [the fix that admitted `step-1000`](usable-name-ends-in-digit.md) looked only at the last digits, and only for signs of a part.

A longer list of such signs would miss the next one, so the rule is inverted: each number in the name must be a date, or follow a word such as `step` or `fp`.

**Cost.** `word2vec-v2` and `checkpoint-500` must be renamed, as in the last release. A name that does not end in a digit is still never a part.

Test: the lone names in `version_folder_test.cc`.
