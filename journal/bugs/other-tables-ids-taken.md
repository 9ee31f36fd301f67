# Another table's IDs were taken

**Found by** a model tester. `item.ids` beside `emb.weight`, in the folder `user`, gave users' rows the items' IDs.

**Cause.** [An earlier fix](input-module-ids-refused.md) let any name pass beside vectors that are not named for their table.

**Fix.** That exception is gone. The refusal names the flag which says that they are the table's own.

**Test.** `test_another_tables_ids_of_the_same_length_are_not_taken`.

**Cost.** `vocab.ids` beside `embedding.weight` needs `--skip vocab.ids:name`.
