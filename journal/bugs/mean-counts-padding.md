# A mean counted the padding row

**Found by** a model tester. Means differed from those of an `EmbeddingBag` with `padding_idx`.

**Cause.** That is a setting of the module, which no checkpoint holds, and `Embeddings` had no such argument.

**Fix.** It has. The operator leaves those IDs out of pooled features. A weight of zero would not do, since a mean would still count them. They follow the modes in one list, so the operator's schema is unchanged, and an older library refuses the model.

**Test.** `test_pooling_leaves_out_the_padding`.

Other clients leave the ID out of the request, or the row out of the table.
