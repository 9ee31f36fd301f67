# An upgrade left a served table stale

**Found by** a model tester of recent fixes. A job had always published `model.safetensors` as the table `weight`. It now made a table `model`, in silence.

**Cause.** [Naming a table after its file](file-without-ids-renames-table.md) brought it. We had guessed that nobody serves a table called `weight`.

**Fix.** A new table without IDs is refused while one with a bare tensor's name would carry over.

**Test.** `test_a_table_that_was_named_after_its_tensor_is_not_left_stale`.
