// How a leader squares etcd's catalog with the nodes', which are ahead if etcd was lost or restored.
#pragma once

#include "control/term.h"

namespace sheaf {

// Whether a node's catalog must take the place of the leader's. Before the leader has written, any later one
// does. Afterwards, the leader's own writes have moved its sequence, so only a later version or proposal
// does.
bool IsAhead(const CatalogStamp& node, const CatalogStamp& leader, bool leader_has_written);

// Whether some live node is ahead, and so is about to send its catalog.
bool AwaitsCatalog(const Term& term, bool leader_has_written);

// Whether the nodes heard so far must include one that stored the newest proposal, which a quorum of every
// shard did.
bool HeardEnough(const Term& term);

// Failing that, once the nodes are silent long enough to be replaced: notes them in the catalog, and returns
// true.
bool GiveUpOnUnheard(Term& term);

// Before a draft begins: unless enough of those nodes have reported since, skips the numbers that they may
// know.
void SettleDoubt(Term& term);

// Whether a node would refuse the leader's catalog, or mistake an older one for it.
bool NeedsNewEpoch(const Term& term);

// Moves the catalog's stamp past every node's, and its next number past every proposal that they know.
void StartEpoch(Term& term);

// Takes a node's catalog for the leader's, without letting any counter go back.
void Adopt(Term& term, Catalog catalog);

}  // namespace sheaf
