# With no leader, `status` saw only the default model

Found by a model tester of the operator's tools. It showed nothing unavailable while a named model's shard was down. It now lists the models and probes each
one's current version. A certificate without rights to all models gets a warning instead. A silent node costs 2 s for each model.

Test: `test_status_without_a_leader_covers_every_model`.
