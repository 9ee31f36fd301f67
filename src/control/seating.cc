#include "control/seating.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "control/candidate.h"
#include "control/fitness.h"
#include "control/history.h"
#include "control/placement.h"
#include "model/caller_messages.h"
#include "planner/sizing.h"

namespace sheaf {
namespace {

// A client asks for the view once in each window.
constexpr Duration kMoveReachesReaders = 2 * kCallerWindow;
// The default limits of equal machines differ a little, so one part in this many is no difference.
constexpr uint64_t kEqualLimitParts = 64;

// Amounts of memory that make one node better than another, largest first.
using MemorySteps = std::set<uint64_t, std::greater<>>;

bool IsSound(const Term& term, const std::string& name) {
  return term.fleet.IsUp(name) && !HasSickDisk(term, name) && !term.reach.UnreachedFor(name, term.fleet);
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

// For each share: room to rebuild it beside the kept versions, to hold it twice, and once. Then none.
MemorySteps StepsFor(const Term& term, std::initializer_list<uint64_t> shares) {
  const uint32_t kept = std::max(term.catalog.keep_versions, term.options.keep_contents);
  MemorySteps steps;
  for (const uint64_t share : shares) steps.insert({(kept + 1) * share, 2 * share, share, 0});
  return steps;
}

// The least memory that is as good as the replicas': nearly as much, and on no lower step.
uint64_t MemoryLikeReplicas(const Term& term, uint32_t shard) {
  const uint64_t least =
      LeastOfReplicas(term, term.catalog, shard, &NodeUsage::memory_limit_bytes).value_or(0);
  const MemorySteps steps = StepsFor(term, {ShareOf(term.catalog, shard)});
  return std::max(least - least / kEqualLimitParts, *steps.lower_bound(least));
}

// Of a live node.
bool HasMemory(const Term& term, const std::string& name, uint64_t bytes) {
  const uint64_t limit = term.fleet.LiveReport(name)->usage.memory_limit_bytes;
  return limit == 0 || limit >= bytes;
}

// The sound nodes that reach each step, and then all live ones.
std::vector<NodeFilter> TiersByMemory(const Term& term, const MemorySteps& steps) {
  std::vector<NodeFilter> tiers;
  for (const uint64_t bytes : steps) {
    tiers.emplace_back([&term, bytes](const std::string& name) {
      return IsSound(term, name) && HasMemory(term, name, bytes);
    });
  }
  tiers.emplace_back([&term](const std::string& name) { return term.fleet.IsUp(name); });
  return tiers;
}

// Empty if the replica may stay.
std::string_view WhyUnfit(const Term& term, const std::string& name, uint32_t shard) {
  if (term.fleet.SilentFor(name) > term.options.replace_after) return "is silent";
  if (!term.fleet.IsUp(name)) return {};
  if (const auto unreached_for = term.reach.UnreachedFor(name, term.fleet))
    return *unreached_for > term.options.replace_after ? "does not answer at its address" : "";
  if (!HasSickDisk(term, name))
    return IsFitFor(term, term.catalog, name, shard) ? "" : "has too little memory";
  // If the other replicas' disks are full too, so would a spare's be.
  const auto is_sound = [&](const std::string& other) { return IsSound(term, other); };
  const bool is_alone = CountNodes(term.catalog.replicas[shard], is_sound) >= Quorum(term.catalog);
  const bool lasts = term.fleet.LiveReport(name)->disk_failing_for > term.options.replace_after;
  return is_alone && lasts ? "has a full or failing disk" : "";
}

}  // namespace

bool IsFitFor(const Term& term, const Catalog& catalog, const std::string& name, uint32_t shard) {
  return IsSound(term, name) &&
         (HoldsAll(term, catalog, name, shard) || HasMemory(term, name, NeededMemory(term, catalog, shard)));
}

std::optional<std::string> ChooseSuccessor(const Term& term, Seat seat, const std::string& except) {
  MemorySteps steps = StepsFor(term, {ShareOf(term.catalog, seat.shard), EvenShare(term.catalog)});
  steps.insert(MemoryLikeReplicas(term, seat.shard));
  for (const NodeFilter& tier : TiersByMemory(term, steps)) {
    const NodeFilter is_fit = [&](const std::string& name) {
      return name != except && tier(name) && IsFitFor(term, term.catalog, name, seat.shard);
    };
    const NodeFilter has_a_copy = [&](const std::string& name) {
      return is_fit(name) && std::ranges::any_of(term.catalog.versions, [&](const VersionRecord& version) {
               return term.fleet.Holds(name, version.manifest.identity, seat.shard);
             });
    };
    if (const auto spare = ChooseReplacement(term.catalog, seat, is_fit))
      return ChooseReplacement(term.catalog, seat, has_a_copy).value_or(*spare);
  }
  return std::nullopt;
}

void FillSeats(const Term& term, Catalog& catalog) {
  if (std::ranges::none_of(catalog.replicas, [](const auto& names) { return Lists(names, ""); })) return;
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
  term.unseated.emplace(name, seat.shard);
  term.takeovers.erase(name);
  term.takeovers[spare] = term.now();
  name = spare;
}

bool HasJustMoved(const Term& term, uint32_t shard) {
  return std::ranges::all_of(term.catalog.replicas[shard], [&](const std::string& name) {
    const auto moved = term.takeovers.find(name);
    return moved != term.takeovers.end() && term.now() - moved->second < kMoveReachesReaders;
  });
}

bool IsStoringSeat(const Term& term, const std::string& name) {
  const Heartbeat* report = term.fleet.LiveReport(name);
  return report != nullptr && report->storing_seat;
}

void ImproveSeats(Term& term, uint32_t shard, bool settled) {
  const std::vector<std::string>& names = term.catalog.replicas[shard];
  const NodeFilter is_as_good = [&](const std::string& name) {
    return IsFitFor(term, term.catalog, name, shard) &&
           HasMemory(term, name, MemoryLikeReplicas(term, shard));
  };
  for (uint32_t replica = 0; replica < names.size(); ++replica) {
    const Seat seat{shard, replica};
    if (names[replica].empty()) continue;
    if (const std::string_view why = WhyUnfit(term, names[replica], shard); !why.empty()) {
      if (const auto spare = ChooseSuccessor(term, seat)) Reseat(term, seat, *spare, why);
    } else if (const auto spare =
                   settled ? ChooseBetterPlace(term.catalog, seat, is_as_good) : std::nullopt) {
      return Reseat(term, seat, *spare, "shares a machine or a zone with another replica");
    }
  }
}

}  // namespace sheaf
