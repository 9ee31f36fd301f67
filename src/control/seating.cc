#include "control/seating.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "control/candidate.h"
#include "control/fitness.h"
#include "control/history.h"
#include "control/room.h"
#include "model/caller_messages.h"
#include "planner/sizing.h"

namespace sheaf {
namespace {

static_assert(kMoveReachesReaders >= 2 * kCallerWindow);
// The default limits of equal machines differ a little, so one part in this many is no difference.
constexpr uint64_t kEqualLimitParts = 64;

// Amounts of memory that make one node better than another, largest first.
using MemorySteps = std::set<uint64_t, std::greater<>>;

bool IsSound(const Term& term, const std::string& name) {
  return term.fleet.IsUp(name) && !HasSickDisk(term, name) && !term.reach.UnreachedFor(name, term.fleet);
}

bool IsHidden(const Term& term, const std::string& name) {
  return term.reach.HiddenFor(name, term.fleet).has_value();
}

bool HoldsAll(const Term& term, const Catalog& catalog, const std::string& name, uint32_t shard) {
  return std::ranges::all_of(catalog.versions, [&](const VersionRecord& version) {
    return shard >= version.holders.size() || term.fleet.Holds(name, version.manifest.identity, shard);
  });
}

// The least among the shard's replicas that have all of it. Nothing if none has.
std::optional<uint64_t> LeastOfReplicas(const Term& term, const Catalog& catalog, uint32_t shard,
                                        uint64_t NodeUsage::* figure) {
  std::optional<uint64_t> least;
  for (const std::string& name : catalog.replicas[shard]) {
    const Heartbeat* report = term.fleet.LiveReport(name);
    if (report != nullptr && HoldsAll(term, catalog, name, shard))
      least = std::min(least.value_or(report->usage.*figure), report->usage.*figure);
  }
  return least;
}

// For one version of each model.
uint64_t ShareOf(const Catalog& catalog, uint32_t shard) {
  std::map<std::string, uint64_t> largest;  // by model
  for (const VersionRecord& version : catalog.versions) {
    const Manifest& manifest = version.manifest;
    if (shard < manifest.plan.shards)
      largest[manifest.model] =
          std::max(largest[manifest.model], ShardMemory(manifest.plan, manifest.tables, shard));
  }
  uint64_t sum = 0;
  for (const auto& [model, bytes] : largest) sum += bytes;
  return sum;
}

// The same, roughly, once every model but `except` has been rebalanced to all shards.
uint64_t EvenShare(const Catalog& catalog, std::optional<std::string_view> except = std::nullopt) {
  uint64_t sum = 0;
  for (const VersionRecord* version : catalog.CurrentVersions()) {
    const Manifest& manifest = version->manifest;
    if (manifest.model == except) continue;
    for (uint32_t shard = 0; shard < manifest.plan.shards; ++shard)
      sum += ShardMemory(manifest.plan, manifest.tables, shard);
  }
  return sum / catalog.replicas.size();
}

// Only a replica knows how many rows the versions share. Without one, this is a lower bound.
uint64_t NeededMemory(const Term& term, const Catalog& catalog, uint32_t shard) {
  if (const auto used = LeastOfReplicas(term, catalog, shard, &NodeUsage::memory_bytes)) return *used;
  return ShareOf(catalog, shard);
}

// The shards that nodes hold without a seat there.
class ParkedShards {
 public:
  explicit ParkedShards(const Catalog& catalog) {
    for (const VersionRecord& version : catalog.versions) {
      for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
        for (const std::string& name : version.holders[shard]) {
          if (!Lists(catalog.replicas[shard], name) && !bytes_[name].contains(shard))
            bytes_[name][shard] = ShareOf(catalog, shard);
        }
      }
    }
  }

  // A live node's limit, less those shards.
  uint64_t MemoryBeside(const Term& term, const std::string& name) const {
    uint64_t left = MemoryOf(term, name);
    if (const auto parked = bytes_.find(name); parked != bytes_.end()) {
      for (const auto& [shard, bytes] : parked->second) left -= std::min(left, bytes);
    }
    return left;
  }

 private:
  std::map<std::string, std::map<uint32_t, uint64_t>> bytes_;
};

// For each share: room to rebuild it beside the kept versions, to hold it twice, and once. Then none.
MemorySteps StepsFor(const Term& term, std::initializer_list<uint64_t> shares) {
  const uint32_t kept = std::max(term.catalog.keep_versions, term.options.keep_contents);
  MemorySteps steps;
  for (const uint64_t share : shares) steps.insert({(kept + 1) * share, 2 * share, share, 0});
  return steps;
}

uint64_t LeastLimitOfReplicas(const Term& term, uint32_t shard) {
  return LeastOfReplicas(term, term.catalog, shard, &NodeUsage::memory_limit_bytes).value_or(0);
}

// The nodes that may take a duty and reach each step, and then all live ones that are not about to stop.
std::vector<NodeFilter> TiersByMemory(const Term& term, const MemorySteps& steps) {
  std::vector<NodeFilter> tiers;
  const auto parked = std::make_shared<const ParkedShards>(term.catalog);
  for (const uint64_t bytes : steps) {
    tiers.emplace_back([&term, parked, bytes](const std::string& name) {
      return IsFirstChoice(term, name) &&
             std::min(parked->MemoryBeside(term, name), RoomOf(term, name)) >= bytes;
    });
  }
  tiers.emplace_back([&term](const std::string& name) {
    return term.fleet.IsUp(name) && !term.catalog.reservations.contains(name);
  });
  return tiers;
}

std::vector<Move> ChooseSuccessors(const Term& term, const std::vector<Seat>& seats,
                                   const std::string& except) {
  struct Needs {
    uint64_t least_bytes = 0;
    MemorySteps steps;
    uint64_t replicas_bytes = 0;
  };
  struct Means {
    uint64_t bytes = 0;
    uint64_t room = 0;
    std::set<uint32_t> held_shards;  // of any version
  };
  const Catalog& catalog = term.catalog;
  const Nodes spares =
      Spares(catalog, [&](const std::string& name) { return name != except && MayTakeDuty(term, name); });
  if (spares.empty()) return {};
  std::map<uint32_t, Needs> needs;
  const uint64_t even_share = EvenShare(catalog);
  for (const auto [shard, replica] : seats) {
    needs[shard] = {NeededMemory(term, catalog, shard), StepsFor(term, {ShareOf(catalog, shard), even_share}),
                    LeastLimitOfReplicas(term, shard)};
  }
  std::vector<Means> means;
  for (const NodeDescription* spare : spares) {
    means.push_back({.bytes = MemoryOf(term, spare->info.name), .room = RoomOf(term, spare->info.name)});
    for (const CopyReport& copy : term.fleet.LiveReport(spare->info.name)->copies) {
      if (copy.state == CopyState::kHeld) means.back().held_shards.insert(copy.shard);
    }
  }
  const ParkedShards parked(catalog);
  return Deal(catalog, seats, spares, [&](size_t node, uint32_t shard) -> std::optional<Merit> {
    const NodeDescription& spare = *spares[node];
    const std::string& name = spare.info.name;
    const auto& [least_bytes, steps, replicas_bytes] = needs.at(shard);
    const bool has_copy = means[node].held_shards.contains(shard);
    const bool has_all = has_copy && HoldsAll(term, catalog, name, shard);
    // One that parks the shard already is of more use in its seat, whatever else it parks.
    if (!has_all && (has_copy ? means[node].bytes : parked.MemoryBeside(term, name)) < least_bytes)
      return std::nullopt;
    const bool comes_last = has_all ? IsHidden(term, name) : !IsFirstChoice(term, name);
    const auto step = comes_last ? steps.end() : steps.lower_bound(means[node].room);
    const uint32_t claim = has_copy ? 0U : !spare.wish ? 2U : spare.wish->shard == shard ? 1U : 3U;
    const bool is_smaller = means[node].bytes < replicas_bytes - (replicas_bytes / kEqualLimitParts);
    return Merit{static_cast<uint32_t>(std::distance(steps.begin(), step)), claim + (is_smaller ? 4 : 0)};
  });
}

// How many shards, from the first, some version or draft has rows on.
size_t CountShardsInUse(const Catalog& catalog) {
  size_t count = 0;
  for (const VersionRecord& version : catalog.versions) count = std::max(count, version.holders.size());
  for (const DraftRecord& draft : catalog.drafts) count = std::max<size_t>(count, draft.plan.shards);
  return count;
}

}  // namespace

bool MayTakeDuty(const Term& term, const std::string& name) {
  const auto member = term.catalog.members.find(name);
  const bool is_draining = member != term.catalog.members.end() && member->second.draining;
  return IsSound(term, name) && !is_draining && !term.catalog.reservations.contains(name) &&
         !term.headway.HadSetbackLately(name);
}

bool IsFirstChoice(const Term& term, const std::string& name) {
  return MayTakeDuty(term, name) && !term.headway.HadSetback(name) && !IsHidden(term, name);
}

uint64_t MemoryOf(const Term& term, const std::string& name) {
  return MemoryLimit(term.fleet.LiveReport(name)->usage);
}

uint64_t RoomOf(const Term& term, const std::string& name) {
  const uint64_t disk = DiskLimit(term.fleet.LiveReport(name)->usage);
  const uint64_t step = std::bit_floor((disk / kEqualLimitParts) | 1);
  return std::min(MemoryOf(term, name), disk - (disk % step));
}

uint64_t MemoryAsGoodAsReplicas(const Term& term, uint32_t shard) {
  const MemorySteps steps = StepsFor(term, {ShareOf(term.catalog, shard)});
  return std::max(*steps.lower_bound(LeastLimitOfReplicas(term, shard)),
                  NeededMemory(term, term.catalog, shard));
}

uint64_t MemoryToRebuild(const Term& term, uint32_t shard) {
  const uint64_t share = ShareOf(term.catalog, shard);
  return std::max(NeededMemory(term, term.catalog, shard), share) + share;
}

bool IsFitFor(const Term& term, const Catalog& catalog, const std::string& name, uint32_t shard) {
  return IsSound(term, name) &&
         (HoldsAll(term, catalog, name, shard) || MemoryOf(term, name) >= NeededMemory(term, catalog, shard));
}

std::optional<std::string> ChooseSuccessor(const Term& term, Seat seat, const std::string& except) {
  const std::vector<Move> moves = ChooseSuccessors(term, {seat}, except);
  return moves.empty() ? std::nullopt : std::optional(moves.front().node);
}

void FillSeats(const Term& term, Catalog& catalog) {
  if (std::ranges::none_of(catalog.replicas, [](const auto& names) { return Lists(names, ""); })) return;
  for (size_t shard = CountShardsInUse(catalog); shard < catalog.replicas.size(); ++shard)
    std::ranges::fill(catalog.replicas[shard], "");
  FillVacanciesInTiers(catalog, TiersByMemory(term, StepsFor(term, {EvenShare(catalog)})));
}

uint32_t FillNewSeats(const Term& term, const DraftRecord& draft, Catalog& catalog) {
  uint64_t needed = 0;
  if (const Result<Composition> next = Compose(term.catalog, draft); next.ok()) {
    for (uint32_t shard = term.catalog.replicas.size(); shard < draft.plan.shards; ++shard)
      needed = std::max(needed, ShardMemory(draft.plan, next->version.manifest.tables, shard));
  }
  const MemorySteps steps = StepsFor(term, {needed + EvenShare(catalog, draft.model), needed});
  return FillVacanciesInTiers(catalog, TiersByMemory(term, steps));
}

void Reseat(Term& term, Seat seat, const std::string& spare, std::string_view why) {
  std::string& name = term.catalog.replicas[seat.shard][seat.replica];
  RecordEvent(term, term.catalog,
              {.action = "move",
               .detail = Cat(spare, " takes over shard ", seat.shard, " from ", name, ", which ", why)});
  if (HasSickDisk(term, name) || term.headway.SurelyStalledFor(name, seat.shard) > kLongestStall)
    term.headway.NoteSetback(name, term.fleet);
  term.takeovers.erase(name);
  term.takeovers[spare] = term.now();
  name = spare;
}

bool HasJustMoved(const Term& term, uint32_t shard) {
  return std::ranges::all_of(term.catalog.replicas[shard], [&](const std::string& name) {
    const auto moved = term.takeovers.find(name);
    // The last leader may have moved it.
    return (moved != term.takeovers.end() ? term.now() - moved->second : term.fleet.Age()) <
           kMoveReachesReaders;
  });
}

bool IsStoringSeat(const Term& term, const std::string& name) {
  const Heartbeat* report = term.fleet.LiveReport(name);
  return report != nullptr && report->storing_seat;
}

std::string_view WhyUnfit(const Term& term, const std::string& name, uint32_t shard) {
  if (term.fleet.SilentFor(name) > term.options.replace_after) return "is silent";
  if (!term.fleet.IsUp(name)) return {};
  if (const auto unreached_for = term.reach.UnreachedFor(name, term.fleet))
    return *unreached_for > term.options.replace_after ? "does not answer at its address" : "";
  if (!HasSickDisk(term, name)) {
    if (!IsFitFor(term, term.catalog, name, shard)) return "has too little memory";
    const Duration patience = std::max(term.options.replace_after, kLongestStall);
    return term.headway.SurelyStalledFor(name, shard) > patience ? "gets no rows from its peers" : "";
  }
  if (HasLostDisk(term, name)) return "has a failing disk";
  // If the other replicas' disks are full too, so would a spare's be.
  const auto is_sound = [&](const std::string& other) { return IsSound(term, other); };
  const bool is_alone = CountNodes(term.catalog.replicas[shard], is_sound) >= Quorum(term.catalog);
  const bool lasts = term.fleet.LiveReport(name)->disk_failing_for > term.options.replace_after;
  return is_alone && lasts ? "has a full disk" : "";
}

void ReplaceUnfit(Term& term) {
  std::vector<Seat> seats;
  std::map<std::string, std::string_view> reasons;
  for (const auto& [name, seat] : SeatsByNode(term.catalog)) {
    const std::string_view why = WhyUnfit(term, name, seat.shard);
    if (!why.empty()) reasons[name] = why;
    // Nodes that die together fall silent a moment apart, and the first must leave spares that suit the rest.
    if (!why.empty() ||
        term.fleet.SilentFor(name) > std::max(term.options.replace_after - kHeartbeatTimeout, 0ns))
      seats.push_back(seat);
  }
  if (reasons.empty()) return;
  for (const auto& [seat, spare] : ChooseSuccessors(term, seats, "")) {
    if (const auto why = reasons.find(term.catalog.replicas[seat.shard][seat.replica]); why != reasons.end())
      Reseat(term, seat, spare, why->second);
  }
}

}  // namespace sheaf
