#include "control/headway.h"

#include <algorithm>

namespace sheaf {
namespace {

constexpr Duration kLongestReviewGap = 1s;
// After this long, a node that failed may be tried again.
constexpr Duration kRetryAfter = 1min;
// A stall may have been the fault of the network, or of the sources.
constexpr Duration kForgiveStallAfter = 15min;
// A repair that keeps killing its node makes progress for ever. After so many restarts it counts as stalled,
// until a process has lasted twice as long as any before.
constexpr uint32_t kMostRestarts = 2;

}  // namespace

bool IsRefusal(const Status& error) {
  return error.code() == Code::kIoError || error.code() == Code::kNoSpace;
}

void Headway::NoteStarts(const Catalog& catalog, const Fleet& fleet) {
  std::erase_if(starts_, [&](const auto& start) {
    const auto node = fleet.nodes().find(start.first);
    return node == fleet.nodes().end() || node->second.incarnation != start.second.incarnation;
  });
  std::set<std::string> started;
  for (const auto& [name, node] : fleet.nodes()) {
    if (starts_.try_emplace(name, Start{node.incarnation}).second) started.insert(name);
  }
  if (started.empty()) return;
  for (const VersionRecord& version : catalog.versions) {
    for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
      for (const std::string& name : version.holders[shard]) {
        if (started.contains(name)) starts_[name].shards.insert(shard);
      }
    }
  }
}

bool Headway::MayBeEmptied(const std::string& name, const CopyReport& copy, const Fleet& fleet) const {
  if (copy.origin != DutyOrigin::kUnknown) return copy.origin == DutyOrigin::kLost;
  const auto start = starts_.find(name);
  return start == starts_.end() || start->second.incarnation != fleet.nodes().at(name).incarnation ||
         start->second.shards.contains(copy.shard);
}

void Headway::Continue(const Repair& last, Duration elapsed, Repair& repair) {
  if (last.incarnation != repair.incarnation) {
    repair.restarts = last.restarts + 1;
    repair.longest_try = std::max(last.longest_try, last.lasted);
  } else if (repair.lasted = last.lasted + elapsed; repair.lasted <= 2 * last.longest_try) {
    repair.restarts = last.restarts;
    repair.longest_try = last.longest_try;
  }
  if (repair.restarts > kMostRestarts) {
    repair.stalled_for = std::max(last.stalled_for, kLongestStall) + elapsed;
  } else if (last.incarnation == repair.incarnation && last.progress == repair.progress) {
    repair.stalled_for = last.stalled_for + elapsed;
  }
}

void Headway::Review(const Catalog& catalog, const Fleet& fleet) {
  NoteStarts(catalog, fleet);
  const Duration elapsed =
      std::min(fleet.now() - std::exchange(reviewed_at_, fleet.now()), kLongestReviewGap);
  decltype(repairs_) repairs;
  const auto add = [&](const VersionRecord& version) {
    const Uid& identity = version.manifest.identity;
    for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
      const auto holds = [&](const std::string& name) { return fleet.Holds(name, identity, shard); };
      for (const std::string& name : version.holders[shard]) {
        const CopyReport* copy = fleet.FindCopy(name, identity, shard);
        if (copy != nullptr && (copy->state == CopyState::kHeld || IsRefusal(copy->error))) continue;
        if (!fleet.nodes().contains(name) || !fleet.IsExpected(name) ||
            std::ranges::none_of(version.holders[shard], holds)) {
          continue;
        }
        Repair& repair = repairs[{{name, shard}, version.manifest.model}];
        repair.incarnation = fleet.nodes().at(name).incarnation;
        if (copy != nullptr && copy->progress) repair.progress = copy->progress;
      }
    }
  };
  std::ranges::for_each(catalog.versions, add);
  for (const DraftRecord& draft : catalog.drafts) {
    if (draft.candidate) add(*draft.candidate);
  }
  for (auto& [key, repair] : repairs) {
    if (const auto last = repairs_.find(key); last != repairs_.end()) Continue(last->second, elapsed, repair);
  }
  // A node may be silent between a crash and its restart. That is no stall, but the crash still counts.
  for (auto& [key, last] : repairs_) {
    const std::string& name = key.first.first;
    if (!fleet.nodes().contains(name) || fleet.IsExpected(name)) continue;
    if (last.restarts <= kMostRestarts) last.stalled_for = {};
    repairs.emplace(key, last);
  }
  repairs_ = std::move(repairs);

  std::erase_if(refusals_, [&](const auto& refusal) { return reviewed_at_ - refusal.second > kRetryAfter; });
  std::erase_if(setbacks_, [&](const auto& setback) {
    const auto node = fleet.nodes().find(setback.first);
    return node == fleet.nodes().end() || node->second.incarnation != setback.second.incarnation ||
           (!setback.second.of_disk && reviewed_at_ - setback.second.at > kForgiveStallAfter);
  });
}

Duration Headway::StalledFor(const std::string& name, uint32_t shard, const std::string& model) const {
  const auto repair = repairs_.find({{name, shard}, model});
  return repair == repairs_.end() ? Duration() : repair->second.stalled_for;
}

Duration Headway::SurelyStalledFor(const std::string& name, uint32_t shard) const {
  const NodeAndShard key(name, shard);
  std::optional<Duration> least;
  for (auto each = repairs_.lower_bound({key, ""}); each != repairs_.end() && each->first.first == key;
       ++each) {
    const Repair& repair = each->second;
    least = std::min(least.value_or(Duration::max()), repair.progress ? repair.stalled_for : Duration());
  }
  return least.value_or(Duration());
}

void Headway::NoteSetback(const std::string& name, const Fleet& fleet) {
  if (const Heartbeat* report = fleet.LiveReport(name))
    setbacks_[name] = {report->incarnation, fleet.now(), !report->disk_failure.ok()};
}

bool Headway::HadSetbackLately(const std::string& name) const {
  const auto setback = setbacks_.find(name);
  return setback != setbacks_.end() && reviewed_at_ - setback->second.at < kRetryAfter;
}

}  // namespace sheaf
