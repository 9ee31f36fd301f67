// How holders pass from a version to the next. A node stays a holder of a shard until nothing needs its copy.
#pragma once

#include <string>
#include <vector>

#include "control/room.h"
#include "control/term.h"

namespace sheaf {

// How many of the version's holders are live and have the shard.
uint32_t CountHeld(const Term& term, const VersionRecord& version, uint32_t shard);
// By the node's last report, however old.
bool LastHeld(const Term& term, const std::string& name, const VersionRecord& version, uint32_t shard);
// Whether a holder has the copy on a disk, or else is expected and has neither refused it nor stalled.
bool HasOrIsGetting(const Term& term, const std::string& name, const VersionRecord& version, uint32_t shard);

// The copies that a draining node's successor has yet to fetch. The node itself may hold none of them, if it
// is dead or had no room. If its seat is unknown, any replica that is being repaired may be the successor.
std::vector<std::pair<const VersionRecord*, uint32_t>> OwedToSuccessor(const Term& term,
                                                                       const Catalog& catalog,
                                                                       const std::string& name);

// For a publisher, in words. Empty if every shard of the version has all its copies.
std::string DescribeMissingCopies(const Term& term, uint64_t number);

// It may be a holder already, or a released one.
void AddHolder(VersionRecord& version, uint32_t shard, const std::string& name);

// The version that the draft builds on, or else would replace. Null if that has no such shard.
const VersionRecord* ForerunnerOf(const Catalog& catalog, const DraftRecord& draft, uint32_t shard);

// Rows go to the replicas, and to the current version's other holders until the replicas have that. Where
// those are too few, they also go to a stand-in, so that the third copy needs no second transfer.
Holders ChooseHolders(const Term& term, const Catalog& catalog, const DraftRecord& draft);

// A seal needs the draft's rows and its base on one node. So where the shard has passed to others since the
// draft began, its holders become the base's too.
void JoinBase(Term& term, const DraftRecord& draft);

}  // namespace sheaf
