# An exported model left its cluster

**Found by** a model tester. A ranker unpickled the trainer's checkpoint, and its exported model went from production to staging.

**Cause.** A graph held a hash of the trainer's path, which any module of that path bound, in any process.

**Fix.** The hash includes a random number of the process that made it, so no other can bind it. An unbound source also stays with the cluster that first served it. That alone, the first plan, fails if the checkpoint is loaded before the first lookup.

**Test.** `test_a_saved_model_does_not_say_where_its_cluster_is`.

**Cost.** Two exports of one model differ. `torch.compile` uses another hash, with no random part, so that its cache still works.
