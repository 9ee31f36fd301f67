#include "control/hosts.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "control/room.h"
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

using BytesByShard = std::map<uint32_t, uint64_t>;

size_t CountZones(const Catalog& catalog, const std::vector<std::string>& names) {
  std::set<std::string_view> zones;
  for (const std::string& name : names) {
    if (!name.empty()) zones.insert(catalog.members.at(name).node.info.zone);
  }
  return zones.size();
}

// Hosts are dealt like seats, but a node plays once for each share that it has room for. Nothing if some
// shard finds too few, or would depend on one zone though its replicas do not.
std::optional<Holders> DealHosts(const Catalog& catalog, const std::map<std::string, Candidate>& candidates,
                                 const BytesByShard& homeless) {
  struct Place {
    uint64_t free_bytes = 0;
    uint32_t preference = 0;
  };
  const uint64_t largest = std::max<uint64_t>(std::ranges::max(homeless | std::views::values), 1);
  const auto seats = SeatsByNode(catalog);
  Catalog table;
  table.replica_count = catalog.replica_count;
  table.replicas.assign(catalog.replicas.size(), std::vector<std::string>(catalog.replica_count));
  std::vector<Seat> open;
  for (const auto& [shard, bytes] : homeless) {
    for (uint32_t replica = 0; replica < catalog.replica_count; ++replica) open.push_back({shard, replica});
  }
  size_t last_places = 0;
  for (size_t most_shares = 1;; most_shares = std::min(2 * most_shares, homeless.size())) {
    Nodes nodes;
    std::vector<Place> places;
    for (const auto& [name, each] : candidates) {
      for (uint32_t taken = 0; taken < most_shares && taken <= each.free_bytes / largest; ++taken) {
        nodes.push_back(each.node);
        places.push_back({each.free_bytes - (taken * largest), (2 * taken) + (seats.contains(name) ? 1 : 0)});
      }
    }
    if (std::exchange(last_places, places.size()) == places.size()) return std::nullopt;
    const auto merit_of = [&](size_t place, uint32_t shard) -> std::optional<Merit> {
      if (places[place].free_bytes < homeless.at(shard) ||
          Lists(catalog.replicas[shard], nodes[place]->info.name))
        return std::nullopt;
      return Merit{.preference = places[place].preference};
    };
    Holders hosts(catalog.replicas.size());
    for (const Move& move : Deal(table, open, nodes, merit_of)) hosts[move.seat.shard].push_back(move.node);
    const auto is_safe = [&](uint32_t shard) {
      return hosts[shard].size() == catalog.replica_count &&
             (CountZones(catalog, hosts[shard]) > 1 || CountZones(catalog, catalog.replicas[shard]) == 1);
    };
    if (std::ranges::all_of(homeless | std::views::keys, is_safe)) return hosts;
  }
}

}  // namespace

bool AddsShards(const Catalog& catalog, const DraftRecord& draft) {
  return draft.kind == DraftKind::kRebalance &&
         draft.plan.shards > catalog.FindVersion(draft.source)->manifest.plan.shards;
}

void AddHosts(const Term& term, Catalog& catalog, DraftRecord& draft) {
  if (!AddsShards(catalog, draft)) return;
  // Two sets of hosts might share machines.
  const auto is_host = [](const auto& member) { return !member.second.hosted.empty(); };
  if (std::ranges::any_of(catalog.members, is_host)) return;
  std::vector<TableEntry> tables;
  tables.reserve(draft.tables.size());
  for (const DraftTable& table : draft.tables) tables.push_back(table.entry);
  std::map<std::string, Candidate> candidates;
  for (const auto& [name, member] : catalog.members) {
    if (!MayTakeDuty(term, name)) continue;
    candidates[name] = {&member.node, FreeBytes(term.fleet.LiveReport(name)->usage)};
  }

  // The bytes of each shard that too few of its replicas have room for.
  BytesByShard homeless;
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

  const std::optional<Holders> hosts =
      homeless.empty() ? std::nullopt : DealHosts(catalog, candidates, homeless);
  for (uint32_t shard = 0; hosts && shard < hosts->size(); ++shard) {
    for (const std::string& name : (*hosts)[shard]) {
      catalog.members.at(name).hosted.insert(shard);
      if (!Lists(draft.holders[shard], name)) draft.holders[shard].push_back(name);
    }
  }
}

bool IsHosted(const Catalog& catalog, const std::vector<std::string>& holders, uint32_t shard) {
  return std::ranges::any_of(
      holders, [&](const std::string& name) { return catalog.members.at(name).hosted.contains(shard); });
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
