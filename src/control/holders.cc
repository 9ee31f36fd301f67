#include "control/holders.h"

#include <algorithm>

#include "control/fitness.h"
#include "control/hosts.h"
#include "control/seating.h"

namespace sheaf {

uint32_t CountHeld(const Term& term, const VersionRecord& version, uint32_t shard) {
  return CountNodes(version.holders[shard], [&](const std::string& name) {
    return term.fleet.Holds(name, version.manifest.identity, shard);
  });
}

bool LastHeld(const Term& term, const std::string& name, const VersionRecord& version, uint32_t shard) {
  return term.fleet.WasHeard(name) &&
         std::ranges::any_of(term.fleet.nodes().at(name).report->copies, [&](const CopyReport& copy) {
           return copy.identity == version.manifest.identity && copy.shard == shard &&
                  copy.state == CopyState::kHeld;
         });
}

bool HasOrIsGetting(const Term& term, const std::string& name, const VersionRecord& version, uint32_t shard) {
  const CopyReport* copy = term.fleet.FindCopy(name, version.manifest.identity, shard);
  if (copy != nullptr && copy->state == CopyState::kHeld) return !HasLostDisk(term, name);
  const Duration stalled_for = term.headway.StalledFor(name, shard, version.manifest.model);
  if (copy == nullptr)  // It may be loading its disk.
    return term.fleet.IsExpected(name) && stalled_for <= std::max(term.options.replace_after, kLongestStall);
  return !IsRefusal(copy->error) && !HasSickDisk(term, name) &&
         (!copy->progress || stalled_for <= kLongestStall);
}

std::vector<std::pair<const VersionRecord*, uint32_t>> OwedToSuccessor(const Term& term,
                                                                       const Catalog& catalog,
                                                                       const std::string& name) {
  const auto handover = term.handovers.find(name);
  if (handover == term.handovers.end()) return {};
  const std::optional<Seat>& left = handover->second;
  std::vector<std::pair<const VersionRecord*, uint32_t>> owed;
  for (const auto& [replica, seat] : SeatsByNode(catalog)) {
    if (left && seat != left) continue;
    for (const VersionRecord& version : catalog.versions) {
      if (seat.shard < version.holders.size() &&
          !term.fleet.Holds(replica, version.manifest.identity, seat.shard) &&
          CountHeld(term, version, seat.shard) > 0 &&
          (left || HasOrIsGetting(term, replica, version, seat.shard))) {
        owed.emplace_back(&version, seat.shard);
      }
    }
  }
  return owed;
}

std::string DescribeMissingCopies(const Term& term, uint64_t number) {
  const VersionRecord* version = term.catalog.FindVersion(number);
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; version != nullptr && shard < version->holders.size(); ++shard) {
    const auto has_it = [&](const std::string& name) { return LastHeld(term, name, *version, shard); };
    if (CountNodes(version->holders[shard], has_it) < term.catalog.replica_count) shards.push_back(shard);
  }
  if (shards.empty()) return {};
  return Cat("version ", number, " has fewer than ", term.catalog.replica_count, " copies of shard ",
             shards.front(), shards.size() > 1 ? Cat(" and ", shards.size() - 1, " more") : "",
             ": keep its input until `sheaf status` shows no under-replicated shard");
}

void AddHolder(VersionRecord& version, uint32_t shard, const std::string& name) {
  if (!Lists(version.holders[shard], name)) version.holders[shard].push_back(name);
  std::erase(version.released[shard], name);
}

const VersionRecord* ForerunnerOf(const Catalog& catalog, const DraftRecord& draft, uint32_t shard) {
  const VersionRecord* version =
      draft.base.empty() ? catalog.Current(draft.model) : catalog.FindVersion(draft.base);
  return version != nullptr && shard < version->holders.size() ? version : nullptr;
}

Holders ChooseHolders(const Term& term, const Catalog& catalog, const DraftRecord& draft) {
  const uint32_t shards = draft.plan.shards;
  const auto is_expected = [&](const std::string& name) {
    return term.fleet.IsExpected(name) && !HasSickDisk(term, name);
  };
  Holders holders(catalog.replicas.begin(), catalog.replicas.begin() + shards);
  for (auto& names : holders) std::erase(names, "");
  ParkingRoom room(term, draft);
  StandIns stand_ins(catalog, holders);
  for (uint32_t shard = 0; shard < shards; ++shard) {
    std::vector<std::string>& names = holders[shard];
    const auto park_on = [&](const std::string& name) {
      names.push_back(name);
      room.Park(name, shard);
    };
    if (const VersionRecord* current = ForerunnerOf(catalog, draft, shard)) {
      const auto holds = [&](const std::string& name) {
        return term.fleet.Holds(name, current->manifest.identity, shard) && !HasLostDisk(term, name);
      };
      // One that has yet to report the current version, or is fetching it, is further on than a new one.
      std::vector<std::string> heirs = current->holders[shard];
      std::ranges::stable_partition(heirs, holds);
      uint32_t copies = CountNodes(names, holds);
      for (const std::string& name : heirs) {
        if (copies >= catalog.replica_count) break;
        if (Lists(names, name) || !HasOrIsGetting(term, name, *current, shard) || !room.Has(name, shard))
          continue;
        park_on(name);
        ++copies;
      }
    }
    if (CountNodes(names, is_expected) >= catalog.replica_count) continue;
    const auto usable = [&](const std::string& name) {
      return Lists(names, name) ? is_expected(name) : MayTakeDuty(term, name) && room.Has(name, shard);
    };
    if (const auto stand_in = stand_ins.Choose(shard, usable)) park_on(*stand_in);
  }
  return holders;
}

void JoinBase(Term& term, const DraftRecord& draft) {
  const auto base = std::ranges::find(term.catalog.versions, draft.base,
                                      [](const VersionRecord& version) { return version.manifest.identity; });
  if (base == term.catalog.versions.end() || draft.parts.empty()) return;
  for (uint32_t shard = 0; shard < draft.holders.size(); ++shard) {
    std::vector<std::string> names = draft.holders[shard];
    if (IsHosted(term.catalog, names, shard)) names = ActingReplicas(term.catalog, names, shard);
    const auto can_seal = [&](const std::string& name) {
      return Lists(base->holders[shard], name) && term.fleet.Holds(name, draft.base, shard);
    };
    if (CountNodes(names, can_seal) >= Quorum(term.catalog)) continue;
    for (const std::string& name : names) {
      if (term.fleet.IsExpected(name)) AddHolder(*base, shard, name);
    }
  }
}

}  // namespace sheaf
