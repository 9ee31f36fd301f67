# Rankers with large caches got every router killed

**Found by** a model tester. Rankers with `cache_bytes` of 8 MiB on 16 models got routers of 256 MiB killed within a hundred lookups. `cb1553f8` has it too.

**Cause.** A router counts IDs for its clients' caches, in a table whose size the client chose, of up to 31 MB for each model. That was bounded for one model, and in no budget.

**Fix.** The lists of all models share a sixteenth of the memory, in equal parts. A list that is too long shrinks at once, also if its model is idle. The tester's routers now peak at 66 MiB.
Parts by need, as the caches have, were not taken: needs are known a second late, and 16 models that wake together would each take the whole.

**Cost.** With many models on a small router, clients get shorter lists, and cache less. A router of 2 GiB lists the most for up to four models, and 64,000 IDs each for 33.

**Test.** `ALimitShrinksAnIdleListAndBoundsLaterGrowth`.
