#include "control/retention.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "control/history.h"

namespace sheaf {
namespace {

// When versions come quickly, only this many of a model get the whole grace period, so that the catalog stays
// small.
constexpr size_t kMostInGrace = 8;
constexpr Duration kShortestGrace = 1s;

std::set<uint64_t> KeepContents(const Catalog& catalog, uint32_t contents) {
  std::set<uint64_t> kept;
  std::map<std::string_view, std::set<uint64_t>> seen_by_model;
  for (const VersionRecord& version : catalog.versions | std::views::reverse) {
    std::set<uint64_t>& seen = seen_by_model[version.manifest.model];
    const bool is_kept = version.manifest.held
                             ? version.promoted_as == 0 || kept.contains(version.promoted_as)
                             : seen.size() < contents && seen.insert(version.content).second;
    if (is_kept || version.pinned) kept.insert(version.manifest.number);
  }
  for (const DraftRecord& draft : catalog.drafts) {
    for (const Uid& needed : {draft.source, draft.base}) {
      if (const VersionRecord* version = catalog.FindVersion(needed)) kept.insert(version->manifest.number);
    }
    // A rebuild that names no base builds on nothing.
    const bool patches = std::ranges::count(draft.tables, ChangeKind::kPatch, &DraftTable::change) > 0;
    if ((patches || !draft.overtakes_deltas) && catalog.FindVersion(draft.began_at) != nullptr)
      kept.insert(draft.began_at);
  }
  return kept;
}

bool IsWhole(const Term& term, const VersionRecord& version) {
  for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
    const auto holds = [&](const std::string& name) {
      return term.fleet.Holds(name, version.manifest.identity, shard);
    };
    if (std::ranges::none_of(version.holders[shard], holds)) return false;
  }
  return true;
}

// Every holder says so. Silence is no evidence.
bool LacksAShardForGood(const Term& term, const VersionRecord& version) {
  for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
    const auto lacks = [&](const std::string& name) {
      const CopyReport* copy = term.fleet.FindCopy(name, version.manifest.identity, shard);
      return copy != nullptr && copy->state == CopyState::kLacking;
    };
    if (std::ranges::all_of(version.holders[shard], lacks)) return true;
  }
  return false;
}

bool LastDraftLackedRoom(const Catalog& catalog, const std::string& model) {
  const auto newest_first = catalog.history | std::views::reverse;
  const auto last = std::ranges::find(newest_first, model, &DraftOutcome::model);
  return last != newest_first.end() && last->error.code() == Code::kNoSpace;
}

// The unkept versions that may have the last whole set of their model's rows.
std::set<uint64_t> FindUnreplaced(const Term& term,
                                  const std::function<bool(const VersionRecord&)>& is_unkept) {
  const Catalog& catalog = term.catalog;
  std::set<uint64_t> unreplaced;
  for (const VersionRecord& version : catalog.versions | std::views::filter(is_unkept)) {
    const Manifest& manifest = version.manifest;
    const auto replaces_it = [&](const VersionRecord& later) {
      return later.manifest.model == manifest.model && later.manifest.number > manifest.number &&
             !later.manifest.held && IsWhole(term, later);
    };
    if (std::ranges::any_of(catalog.versions, replaces_it) || LacksAShardForGood(term, version)) continue;
    // The rebuild that cures a lost shard comes before a version that cannot be read either.
    if (IsWhole(term, version) || !LastDraftLackedRoom(catalog, manifest.model))
      unreplaced.insert(manifest.number);
  }
  return unreplaced;
}

}  // namespace

std::set<uint64_t> KeptVersions(const Catalog& catalog, uint32_t configured) {
  return KeepContents(catalog, std::max(catalog.keep_versions, configured));
}

std::optional<uint64_t> RetireLeastNeeded(Catalog& catalog, const std::string& model) {
  for (const uint32_t contents : {std::max(catalog.keep_versions, 1U), 1U}) {
    const std::set<uint64_t> kept = KeepContents(catalog, contents);
    const auto oldest = std::ranges::find_if(catalog.versions, [&](const VersionRecord& version) {
      return version.manifest.model == model && !kept.contains(version.manifest.number);
    });
    if (oldest == catalog.versions.end()) continue;
    const uint64_t number = oldest->manifest.number;
    catalog.discarded.Add(SerialOf(oldest->manifest.identity));
    catalog.versions.erase(oldest);
    return number;
  }
  return std::nullopt;
}

Result<KeepVersions> ChangeKeepVersions(Term& term, const KeepVersions& request) {
  const uint32_t configured = term.options.keep_contents;
  if (!request.count) return KeepVersions{std::max(term.catalog.keep_versions, configured)};
  if (*request.count == 0 || *request.count > kMostKeptContents)
    return Error(Code::kInvalidArgument, "keep_versions is between 1 and ", kMostKeptContents);
  if (*request.count < configured) {
    return Error(Code::kConflict, term.options.name, " has keep_versions = ", configured,
                 " and would raise the count again: first lower that key on every controller");
  }
  if (std::exchange(term.catalog.keep_versions, *request.count) != *request.count)
    RecordEvent(term, term.catalog, {.action = "keep-versions", .detail = Cat("set to ", *request.count)});
  return request;
}

void Retention::Tick(Term& term) {
  Catalog& catalog = term.catalog;
  catalog.keep_versions = std::max(catalog.keep_versions, term.options.keep_contents);
  const std::set<uint64_t> kept = KeptVersions(catalog, term.options.keep_contents);
  const std::set<uint64_t> kept_as_saved = KeptVersions(*term.saved, term.options.keep_contents);
  const auto is_unkept = [&](const VersionRecord& version) {
    return !kept.contains(version.manifest.number) && !kept_as_saved.contains(version.manifest.number);
  };
  std::map<std::string, size_t> unkept_by_model;
  for (const VersionRecord& version : catalog.versions)
    unkept_by_model[version.manifest.model] += is_unkept(version) ? 1 : 0;
  const std::set<uint64_t> unreplaced = FindUnreplaced(term, is_unkept);
  std::map<uint64_t, Time> still_waiting;
  std::erase_if(catalog.versions, [&](const VersionRecord& version) {
    const uint64_t number = version.manifest.number;
    if (!is_unkept(version)) return false;
    size_t& unkept = unkept_by_model[version.manifest.model];
    const Time since = unkept_since_.try_emplace(number, term.now()).first->second;
    const Duration grace = term.options.retire_after;
    if (unreplaced.contains(number) ||
        term.now() - since < (unkept > kMostInGrace ? std::min(grace, kShortestGrace) : grace)) {
      still_waiting.emplace(number, since);
      return false;
    }
    term.Log("retired version ", number);
    catalog.discarded.Add(SerialOf(version.manifest.identity));
    --unkept;
    return true;
  });
  unkept_since_ = std::move(still_waiting);
}

}  // namespace sheaf
