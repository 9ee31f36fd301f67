# Room for other models' deltas

Code: `src/protocol/model_room.cc`. Memory was first come, first served, so a growing model stopped the others' deltas.

Each served model now has room on a node for deltas of 5% of its rows, and a draft must leave the others' rooms free. A second held version must also leave room for the largest rebuild.

- The node decides, since the leader's figures are late and a draft may declare no size.
- With only that rule, the model that filled the node would still block its victim, who must leave *its* room free. So each model may grow by its own room beyond what it had when all rooms were last free.
- That record is in memory, so a restart grants each model its room again. Repairs and rebalances are not limited.
