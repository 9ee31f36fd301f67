// An administrator's decisions after a restore or a loss. Proof takes the one that needs no proof.
#pragma once

#include "control/outsiders.h"
#include "control/term.h"
#include "protocol/admin_messages.h"

namespace sheaf {

inline constexpr uint64_t kHighestNextVersion = uint64_t{1}
                                                << 53;  // JSON readers keep numbers exact up to here

// Their outcome is unknown.
void AbortRestoredDrafts(Term& term, Catalog& catalog);

// Sets `catalog` apart from whatever else has followed `parent`, and has it go on at `next_number`. No draft
// may have a number.
void BranchOff(Catalog& catalog, const CatalogStamp& parent, Ballot ballot, uint64_t next_number);

// Every reason to refuse the next version or the histories to discard. `catalog` is the newest known.
Status CheckRecovery(const Catalog& catalog, const Outsiders& outsiders, const Recover& request);

// Edits term.catalog for those two, once CheckRecovery has passed.
void ApplyRecovery(Term& term, const Outsiders& outsiders, const Recover& request);

// An epoch above any that the history which a restore has lost can have reached.
uint64_t DrawRestoredEpoch(Term& term);

// Whether the cluster was told within the last week that it replaces a lost one. A table's first rows are
// then likely a backup, in whatever form they come.
bool ReplacesLostCluster(const Catalog& catalog);

}  // namespace sheaf
