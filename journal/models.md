# Models, held versions and pins

**The problem.** A DLRM on MovieLens-100K was served exactly, and still could not be adopted. Its daily rebuild went live
under rankers that had the old dense weights, and their AUC fell from 0.768 to 0.570 with no error. A snapshot died 10 s after
an unrelated publish, one team's rollback removed another's table, and an hourly delta aborted the open rebuild.

No alternative below was built. The choices come from reading the code.

## One list of versions, one sequence of numbers

The catalog keeps every model's versions, held ones too, in the one list that it had. A manifest says whose it is and whether
it is held. So durability, repair, parking, deletion and recovery did not change: they never asked which version is current.

A list for each model would have touched all of those. It would also have needed a counter for each model in every heartbeat, for the
cut-over's "required", "overdue" and "hold". Instead these stay cluster-wide marks, and a server turns a mark into a model's
version by taking that model's last one at or below it. The cost is that one model's slow cache fill can delay another's
cut-over, by at most the 8 s of the hold.

One thing broke. Catalogs and views were ordered by their newest version, which a discard or a drop now lowers. Both are now ordered
by the highest number ever published.

## A view for each model

A reader gets only its own model's manifests. Held versions are in a field of their own, so nothing that takes the last version
for the current one can take a held one, a client of the previous release included. Of other models, a view has only the numbers, so that a
floor from the wrong model is an error and not a wait.

## An engine for each model in a router

| | One engine, many models | An engine for each (chosen) |
|---|---|---|
| Changes | Pinning, parking, paths, samples, hot lists and the cache keeper each learn of models | None in the engine |
| One model's overload or cut-over | Shares a queue with the others | Stays its own, but for the processor |
| Cost | None | Threads and connections for each model; a named model's call changes threads once |

The cost is why a cluster has at most 32 models. If hundreds are wanted, the engines should first share their loops and links.

One Python client made lookups of 4,000 even IDs of 64 B through two routers, with 2 x 3 shard nodes and TLS. The build was `-O1`, and the
machine was overloaded. In three alternating rounds of 1,500 lookups, the routers' CPU time for one was 547, 601 and 578 us in `default`, and
593, 798 and 663 us in a named model. `default` was not timed against the code before models.

## Rights on a shard node

A call names its model, but a caller could name the wrong one. So a node checks rights by the version's identity, and uses the
call's model only for news. A node used to answer from any copy, whether or not its catalog listed it. It still does for routers and
administrators, but a caller with rights to only some models waits until the node knows whose the copy is.

## A rebuild that overtakes deltas

Each table records the last version that changed it, and the last that did so other than by a delta. A rebuild with no base
conflicts only with the second. The deltas that it overtook were for the old rows, so the next one must name its base, as after a rollback.
A retry of an aborted rebuild does not overtake: it could come hours later, and undo what nobody meant it to. A diff counts as a
rebuild, since it has the same result as one.

## What the simulation found

- A version that was discarded just after its publication was confirmed before enough nodes had recorded its number (3 of 4,000 seeds). The wait went by its holders,
  and it had none left. It now goes by the seats.
- In 1 of 4,000 seeds no controller could lead again. That had nothing to do with models. A paused leader's write is accepted by an etcd that was
  erased, if its revisions happen to match the new leader's, and the save then lacks records. A unit test reproduced this, and each write now also demands a key named after its lease.

With both fixed, 4,000 seeds pass. To see that the new checks bite, four bugs were planted one at a time, and 200 seeds run on each.

| Planted bug | Seeds that fail |
|---|---|
| Retention ignores pins | 11 |
| A promotion ignores later changes | 8 |
| A node's news includes held versions | 92 |
| All models share one count of kept contents | 37 |

## Not built

- A promotion does not take over the cache that the held version's readers made. It fills as any cut-over does.
- Clients in one process do not share a `cache_bytes`, and a held or pinned version's cache comes on top of its model's share.
