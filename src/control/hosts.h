// How added shards relieve full nodes (journal/relieving-full-nodes.md). A shard's replicas may lack the room
// for their new share beside the old. Other nodes then *host* the shard: they count as its replicas, and
// readers ask them first. The replicas fetch their share once the old has retired, which releases the hosts
// like any parked copy.
#pragma once

#include <string>
#include <vector>

#include "control/term.h"

namespace sheaf {

bool AddsShards(const Catalog& catalog, const DraftRecord& draft);

// For a rebalance to more shards, whose holders are chosen: adds hosts to them, and marks those in the
// catalog. If some shard that needs hosts finds too few, or finds them in only one zone, it changes nothing.
void AddHosts(const Term& term, Catalog& catalog, DraftRecord& draft);

// Whether any of the shard's `holders` is a host.
bool IsHosted(const Catalog& catalog, const std::vector<std::string>& holders, uint32_t shard);

// The nodes that a version of the shard depends on: the hosts among its `holders`, if they are enough to make
// it durable, or else the replicas.
std::vector<std::string> ActingReplicas(const Catalog& catalog, const std::vector<std::string>& holders,
                                        uint32_t shard);

}  // namespace sheaf
