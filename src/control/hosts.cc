#include "control/hosts.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "control/seating.h"
#include "planner/sizing.h"

namespace sheaf {
namespace {

// Shards are filled unevenly, and a host must take deltas.
constexpr uint64_t kSpareParts = 20;

struct Candidate {
  const NodeDescription* node = nullptr;
  uint64_t free_bytes = 0;
};

// On different machines, in as many zones as can be, and then the emptiest. Fewer if no more fit.
Nodes TakeHosts(std::map<std::string, Candidate>& candidates, const std::vector<std::string>& replicas,
                uint64_t bytes) {
  Nodes hosts;
  const auto rank = [&](const Candidate& each) {
    return std::tuple(OverlapOf(*each.node, hosts), ~each.free_bytes);
  };
  while (hosts.size() < replicas.size()) {
    Candidate* best = nullptr;
    for (auto& [name, each] : candidates) {
      if (each.free_bytes >= bytes && !Lists(replicas, name) && (best == nullptr || rank(each) < rank(*best)))
        best = &each;
    }
    if (best == nullptr || OverlapOf(*best->node, hosts).machine > 0) break;
    best->free_bytes -= bytes;
    hosts.push_back(best->node);
  }
  return hosts;
}

}  // namespace

bool AddsShards(const Catalog& catalog, const DraftRecord& draft) {
  return draft.kind == DraftKind::kRebalance &&
         draft.plan.shards > catalog.FindVersion(draft.source)->manifest.plan.shards;
}

void AddHosts(const Term& term, Catalog& catalog, DraftRecord& draft) {
  if (!AddsShards(catalog, draft) || !catalog.IsUpgraded()) return;
  // Two sets of hosts might share machines.
  const auto is_host = [](const auto& member) { return !member.second.hosted.empty(); };
  if (std::ranges::any_of(catalog.members, is_host)) return;
  std::vector<TableEntry> tables;
  tables.reserve(draft.tables.size());
  for (const DraftTable& table : draft.tables) tables.push_back(table.entry);
  std::map<std::string, Candidate> candidates;
  const NodeFilter is_sound = SoundNodes(term);
  for (const auto& [name, member] : catalog.members) {
    if (member.draining || !is_sound(name)) continue;
    const uint64_t limit = MemoryOf(term, name);
    candidates[name] = {&member.node,
                        limit - std::min(limit, term.fleet.LiveReport(name)->usage.memory_bytes)};
  }

  // The bytes of each shard that too few of its replicas have room for.
  std::map<uint32_t, uint64_t> homeless;
  for (uint32_t shard = 0; shard < draft.plan.shards; ++shard) {
    const uint64_t bytes = ShardMemory(draft.plan, tables, shard);
    uint32_t roomy = 0;
    uint32_t full = 0;
    for (const std::string& name : catalog.replicas[shard]) {
      const auto found = candidates.find(name);
      if (found == candidates.end()) continue;
      uint64_t& free_bytes = found->second.free_bytes;
      ++(free_bytes >= bytes + bytes / kSpareParts ? roomy : full);
      free_bytes -= std::min(free_bytes, bytes);
    }
    if (full > 0 && roomy < Quorum(catalog)) homeless[shard] = bytes + bytes / kSpareParts;
  }

  std::map<uint32_t, Nodes> chosen;
  for (const auto& [shard, bytes] : homeless) {
    chosen[shard] = TakeHosts(candidates, catalog.replicas[shard], bytes);
    if (chosen[shard].size() < catalog.replica_count) return;
  }
  for (const auto& [shard, hosts] : chosen) {
    for (const NodeDescription* host : hosts) {
      const std::string& name = host->info.name;
      catalog.members.at(name).hosted.insert(shard);
      if (!Lists(draft.holders[shard], name)) draft.holders[shard].push_back(name);
    }
  }
}

std::vector<std::string> ActingReplicas(const Catalog& catalog, const std::vector<std::string>& holders,
                                        uint32_t shard) {
  if (holders == catalog.replicas[shard]) return holders;
  std::vector<std::string> hosts = holders;
  std::erase_if(hosts, [&](const std::string& name) {
    return name.empty() || !catalog.members.at(name).hosted.contains(shard);
  });
  return hosts.size() >= Quorum(catalog) ? hosts : catalog.replicas[shard];
}

}  // namespace sheaf
