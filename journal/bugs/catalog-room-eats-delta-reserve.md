# The room for catalogs took the room for other models' deltas

**Found by** a model tester of [that room](rollbacks-beside-large-catalog-kill-nodes.md), which caused it. On nodes of 256 MiB, a model with 1,500 tiny tables added rows until it was refused. Another model's delta of 4% was then refused too.

**Cause.** The models' rooms were kept below `memory_limit_bytes`. The room for catalogs is kept below the container's limit, which ran out first.

**Fix.** The models' rooms are reckoned against whichever is less, and a draft must leave both. With 2,000 tables the delta was still 3 MiB short, so the draft also leaves an eighth more, for its own version.

**Cost.** Beside other models, a publish is refused sooner if the container is nearly full.

**Left.** More versions and tables still raise the room for catalogs, for all models. That is part of [their sharing memory](models-share-memory.md).

**Test.** `DraftInlet.ADraftLeavesOtherModelsTheirRoomBesideTheCatalogs`. Only the tester's script shows the choice of the lesser limit.
