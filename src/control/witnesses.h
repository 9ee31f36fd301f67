// Which shard nodes witness the catalog, and how many of them are enough.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "control/term.h"

namespace sheaf {

using WitnessFilter = std::function<bool(const WitnessId&)>;

// True of an empty group.
bool IsMajority(const std::vector<WitnessId>& group, const WitnessFilter& passes);
// Whether those that pass are a majority of the catalog's witnesses, and of any incoming ones too. True of a
// catalog that has none.
bool HasMajority(const Catalog& catalog, const WitnessFilter& passes);

// The names of its witnesses, incoming ones included, that pass. Sorted.
std::vector<std::string> NameWitnesses(const Catalog& catalog, const WitnessFilter& passes);

// The node's synced record, if the node is up and could store this cluster's catalog.
const WitnessState* LiveWitness(const Term& term, const Catalog& catalog, const std::string& name);
// Whether that is so, and of this very disk.
bool IsLiveWitness(const Term& term, const Catalog& catalog, const WitnessId& witness);
// A witness that has restarted in another place may have a copy of the disk, while the original makes a
// majority with the silent ones. So it stands for the original only once a save has been stored without it.
bool MayBeCopy(const Heartbeat& report, const Catalog& saved);
// Whether it is live, and no such copy.
bool IsOriginalWitness(const Term& term, const Catalog& catalog, const WitnessId& witness);

// The latest moment since which a majority of live witnesses have all reported.
Time WhenMostReported(const Term& term, const Catalog& catalog);

// The witnesses that the catalog should have, sorted: the largest odd number up to nine that leaves spares,
// and each of three or more zones, or else machines, a minority; or both of two nodes. Whole shards come
// first, so that losing one replica of every shard leaves a majority. A silent replica is replaced if it can
// be, and never just dropped. Empty if no node will do.
std::vector<WitnessId> ChooseWitnesses(const Term& term, const Catalog& catalog);

// Takes a change of witnesses one step further in term.catalog, which must have term.saved's.
void MaintainWitnesses(Term& term);

}  // namespace sheaf
