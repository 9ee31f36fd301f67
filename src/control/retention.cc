#include "control/retention.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "control/history.h"
#include "control/levels.h"
#include "control/room.h"

namespace sheaf {
namespace {

// When versions come quickly, only this many of a model get the whole grace period, so that the catalog stays
// small.
constexpr size_t kMostInGrace = 8;
constexpr Duration kShortestGrace = 1s;
// A draft that lacks room waits for a version's grace period only if that is no longer.
constexpr Duration kLongestAwaitedGrace = 15s;
constexpr std::chrono::seconds kLongestKept = std::chrono::days(366);
// Versions are kept by their age only while their nodes have one part in so many free.
constexpr uint64_t kLeastFreeShare = 20;
// For a node to delete a version, and say what that has freed.
constexpr Duration kReliefPause = 3s;

// The versions that must stay whatever room they take.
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

uint32_t ContentsKept(const Term& term) {
  return std::max(term.catalog.keep_versions, term.options.keep_contents);
}

bool TakesSpareRoom(const VersionRecord& version) { return version.replaced_unix_s || version.is_read; }

// Of a version that is in the draft's way. Any other is in its grace period.
bool MayRetireAtOnce(const DraftRecord& draft, const VersionRecord& version) {
  return TakesSpareRoom(version) || (draft.retire_early && version.manifest.model == draft.model);
}

template <class Predicate>
std::optional<uint64_t> RetireFirst(Catalog& catalog, Predicate may_go) {
  const auto first = std::ranges::find_if(catalog.versions, may_go);
  if (first == catalog.versions.end()) return std::nullopt;
  const uint64_t number = first->manifest.number;
  catalog.discarded.Add(SerialOf(first->manifest.identity));
  catalog.versions.erase(first);
  return number;
}

void RetireForRoom(Term& term, uint64_t number, std::string_view why) {
  RecordEvent(term, term.catalog,
              {.action = "retire",
               .detail = Cat("version ", number, ", early, since ", why),
               .model = term.catalog.FindVersion(number)->manifest.model});
  RetireFirst(term.catalog, [&](const VersionRecord& version) { return version.manifest.number == number; });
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

// Oldest first, since a version's rows are mostly in the older ones too.
std::vector<const VersionRecord*> ListDispensable(const Term& term, const std::set<uint64_t>& needed) {
  const auto is_unneeded = [&](const VersionRecord& version) {
    return !needed.contains(version.manifest.number);
  };
  const std::set<uint64_t> unreplaced = FindUnreplaced(term, is_unneeded);
  std::vector<const VersionRecord*> versions;
  for (const VersionRecord& version : term.catalog.versions | std::views::filter(is_unneeded)) {
    if (!unreplaced.contains(version.manifest.number)) versions.push_back(&version);
  }
  return versions;
}

bool IsNearlyFull(const Term& term, const std::string& node) {
  const Heartbeat* report = term.fleet.LiveReport(node);
  if (report == nullptr) return false;
  const NodeUsage& usage = report->usage;
  const uint64_t limit = std::min(MemoryLimit(usage), DiskLimit(usage));
  return limit != UINT64_MAX && FreeBytes(usage) < limit / kLeastFreeShare;
}

void ExpireAges(Catalog& catalog, int64_t unix_s) {
  std::map<std::string_view, int64_t> newer;
  for (VersionRecord& version : catalog.versions | std::views::reverse) {
    if (!version.replaced_unix_s) continue;
    const std::string& model = version.manifest.model;
    const int64_t for_s = catalog.Model(model).by_age.for_s;
    // A clock that is set back would otherwise keep any number.
    if (for_s == 0 || unix_s - *version.replaced_unix_s >= for_s || newer[model]++ > kMostKeptByAge)
      version.replaced_unix_s.reset();
  }
}

Status CheckByAge(const Term& term, const std::string& model, KeepByAge by_age) {
  SHEAF_TRY(ValidateModelName(model));
  if (!term.catalog.HasModel(model)) return NoSuchModel(model);
  if (by_age.for_s == 0) return {};
  if (by_age.every_s < 1 || by_age.for_s < by_age.every_s || by_age.for_s > kLongestKept.count()) {
    return Error(Code::kInvalidArgument,
                 "versions are kept one every second or more, for at least that long and at most a year");
  }
  if (by_age.for_s > kMostKeptByAge * by_age.every_s) {
    return Error(Code::kInvalidArgument, "one every ", by_age.every_s, " s for ", by_age.for_s,
                 " s is too many: a model keeps at most ", kMostKeptByAge, " versions by their age");
  }
  return CheckUpgraded(term, "keeping versions by age");
}

Status CheckCount(const Term& term, uint32_t count) {
  if (count == 0 || count > kMostKeptContents)
    return Error(Code::kInvalidArgument, "keep_versions is between 1 and ", kMostKeptContents);
  if (count >= term.options.keep_contents) return {};
  return Error(Code::kConflict, term.options.name, " has keep_versions = ", term.options.keep_contents,
               " and would raise the count again: first lower that key on every controller");
}

}  // namespace

Result<VersionRecord*> FindRetained(Catalog& catalog, uint64_t number) {
  const auto version = std::ranges::find(catalog.versions, number,
                                         [](const VersionRecord& each) { return each.manifest.number; });
  if (version != catalog.versions.end()) return &*version;
  const bool existed = number > 0 && number <= catalog.stamp.published;
  return Error(Code::kNotFound, "version ", number, existed ? " is retired" : " does not exist");
}

std::set<uint64_t> KeptVersions(const Catalog& catalog, uint32_t configured) {
  std::set<uint64_t> kept = KeepContents(catalog, std::max(catalog.keep_versions, configured));
  for (const VersionRecord& version : catalog.versions | std::views::filter(TakesSpareRoom))
    kept.insert(version.manifest.number);
  return kept;
}

std::optional<uint64_t> RetireLeastNeeded(Catalog& catalog, const std::string& model) {
  for (const uint32_t contents : {std::max(catalog.keep_versions, 1U), 1U}) {
    const std::set<uint64_t> kept = KeepContents(catalog, contents);
    const auto may_go = [&](const VersionRecord& version) {
      return version.manifest.model == model && !kept.contains(version.manifest.number);
    };
    if (const std::optional<uint64_t> number = RetireFirst(catalog, may_go)) return number;
  }
  return std::nullopt;
}

std::optional<uint64_t> RetireOldestKeptByAge(Catalog& catalog, const std::string& model) {
  const std::set<uint64_t> needed = KeepContents(catalog, std::max(catalog.keep_versions, 1U));
  return RetireFirst(catalog, [&](const VersionRecord& version) {
    return version.manifest.model == model && version.replaced_unix_s && !version.is_read &&
           !needed.contains(version.manifest.number);
  });
}

// An earlier release's node would not try again.
bool MayAwaitRoom(const Catalog& catalog, const DraftRecord& draft) {
  return draft.kind == DraftKind::kPublish && catalog.IsUpgraded();
}

std::vector<uint64_t> ListVersionsInTheWay(const Term& term, const DraftRecord& draft) {
  const Catalog& catalog = term.catalog;
  if (!MayAwaitRoom(catalog, draft)) return {};
  std::set<uint64_t> needed = KeepContents(catalog, ContentsKept(term));
  if (draft.retire_early && !draft.hold) {
    const std::set<uint64_t> after = KeepContents(catalog, std::max(ContentsKept(term) - 1, 1U));
    std::erase_if(needed, [&](uint64_t number) {
      return catalog.FindVersion(number)->manifest.model == draft.model && !after.contains(number);
    });
  }
  std::vector<const VersionRecord*> versions = ListDispensable(term, needed);
  std::erase_if(versions, [&](const VersionRecord* version) {
    // A stream of deltas would otherwise offer new ones for ever.
    const bool is_newer = !draft.id.empty() && SerialOf(version->manifest.identity) > SerialOf(draft.id);
    return is_newer ||
           (!MayRetireAtOnce(draft, *version) && term.options.retire_after > kLongestAwaitedGrace);
  });
  std::ranges::stable_partition(
      versions, [&](const VersionRecord* version) { return version->manifest.model == draft.model; });
  std::vector<uint64_t> numbers;
  numbers.reserve(versions.size());
  for (const VersionRecord* version : versions) numbers.push_back(version->manifest.number);
  return CouldFitWithout(term, draft, numbers) ? numbers : std::vector<uint64_t>();
}

bool MakeRoomFor(Term& term, const DraftRecord& draft) {
  const std::vector<uint64_t> numbers = ListVersionsInTheWay(term, draft);
  for (const uint64_t number : numbers) {
    if (!MayRetireAtOnce(draft, *term.catalog.FindVersion(number))) break;
    RetireForRoom(term, number, "a publish lacked room");
    if (CouldFitWithout(term, draft, {})) break;
  }
  return !numbers.empty();
}

void KeepCurrentIfDue(Catalog& catalog, const std::string& model, int64_t unix_s) {
  const KeepByAge by_age = catalog.Model(model).by_age;
  const Result<VersionRecord*> current = FindRetained(catalog, catalog.CurrentNumber(model));
  const auto is_of_this_period = [&](const VersionRecord& version) {
    return version.manifest.model == model && version.replaced_unix_s &&
           *version.replaced_unix_s / by_age.every_s == unix_s / by_age.every_s;
  };
  if (by_age.every_s > 0 && current.ok() && std::ranges::none_of(catalog.versions, is_of_this_period))
    (*current)->replaced_unix_s = unix_s;
}

KeepVersions DescribeKeeping(const Term& term, const std::string& model) {
  return {.count = ContentsKept(term), .model = model, .by_age = term.catalog.Model(model).by_age};
}

Status ChangeKeepVersions(Term& term, const KeepVersions& request) {
  Catalog& catalog = term.catalog;
  if (request.count) SHEAF_TRY(CheckCount(term, *request.count));
  if (request.by_age) SHEAF_TRY(CheckByAge(term, request.model, *request.by_age));
  if (request.count && std::exchange(catalog.keep_versions, *request.count) != *request.count)
    RecordEvent(term, catalog, {.action = "keep-versions", .detail = Cat("set to ", *request.count)});
  if (!request.by_age) return {};
  const KeepByAge by_age = request.by_age->for_s != 0 ? *request.by_age : KeepByAge();
  if (std::exchange(catalog.EditModel(request.model).by_age, by_age) == by_age) return {};
  RecordEvent(term, catalog,
              {.action = "keep-versions",
               .detail = by_age.for_s != 0 ? Cat("one every ", by_age.every_s, " s for ", by_age.for_s, " s")
                                           : "none by age",
               .model = request.model});
  return {};
}

// A delta that does not say how many rows it has finds out too late to have room made for it.
void Retention::RelieveFullNodes(Term& term) {
  const auto fills_a_node = [&](const VersionRecord& version) {
    return version.replaced_unix_s && !version.is_read &&
           std::ranges::any_of(version.holders | std::views::join,
                               [&](const std::string& node) { return IsNearlyFull(term, node); });
  };
  if (term.now() < next_relief_ || std::ranges::none_of(term.catalog.versions, fills_a_node)) return;
  next_relief_ = term.now() + kReliefPause;
  for (const VersionRecord* version : ListDispensable(term, KeepContents(term.catalog, ContentsKept(term)))) {
    if (fills_a_node(*version))
      return RetireForRoom(term, version->manifest.number, "a node that held it was nearly full");
  }
}

void Retention::Tick(Term& term) {
  Catalog& catalog = term.catalog;
  catalog.keep_versions = std::max(catalog.keep_versions, term.options.keep_contents);
  ExpireAges(catalog, term.unix_s);
  RelieveFullNodes(term);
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
