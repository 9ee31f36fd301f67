#include "control/replay.h"

#include <algorithm>

#include "model/view.h"

namespace sheaf {
namespace {

constexpr size_t kMostTablesNamed = 4;

bool IsReplaced(const DraftTable& table) { return table.change == ChangeKind::kReplace; }

bool HasPlacesOf(const Manifest& version, const DraftRecord& draft, const TableEntry& table) {
  const TableEntry& own = version.tables[version.FindTable(table.name).value_or(0)];
  return version.plan.HasLanesLike(draft.plan) ||
         (version.plan.shards == draft.plan.shards &&
          Placement(version.plan, own) == Placement(draft.plan, table));
}

}  // namespace

Status PlanReplay(const Catalog& catalog, const BeginDraft& request, DraftRecord& draft) {
  if (!request.replay_since) return {};
  if (request.diff || request.lanes || request.shards != 0 || std::ranges::none_of(draft.tables, IsReplaced))
    return Error(Code::kInvalidArgument,
                 "--replay-since is for whole tables, without --diff, --lanes or --shards");
  const VersionRecord* since = catalog.FindVersion(*request.replay_since);
  if (since == nullptr) {
    return Error(Code::kNotFound, "version ", *request.replay_since,
                 " is not retained, so nothing can be replayed since it: pin the version of each checkpoint");
  }
  if (since->manifest.model != draft.model) return OfAnotherModel(*request.replay_since, draft.model);
  if (since->manifest.held)
    return Error(Code::kInvalidArgument, "version ", *request.replay_since,
                 " is held, so no delta followed it");
  draft.source = since->manifest.identity;
  draft.replays = true;
  return {};
}

Status ApplyReplay(const Catalog& catalog, const DraftRecord& draft, Composition& composed) {
  if (!draft.replays) return {};
  const VersionRecord& since = *catalog.FindVersion(draft.source);
  const VersionRecord& current = *catalog.Current(draft.model);
  for (const DraftTable& table : draft.tables) {
    const std::string& name = table.entry.name;
    const std::optional<uint32_t> now = current.manifest.FindTable(name);
    if (!IsReplaced(table) || !now) continue;
    const auto refuse = [&](Code code, const std::string& why) {
      return Error(code, "the deltas to table ", name, " since version ", since.manifest.number,
                   " cannot be replayed: ", why);
    };
    const std::optional<uint32_t> then = since.manifest.FindTable(name);
    if (!then || current.tables[*now].replaced_in > since.manifest.number)
      return refuse(Code::kConflict, Cat("version ", current.tables[*now].replaced_in, " replaced it"));
    if (current.manifest.tables[*now].shape != table.entry.shape)
      return refuse(Code::kInvalidArgument, "its rows have another shape");
    if (since.tables[*then].digest == current.tables[*now].digest) continue;
    if (!HasPlacesOf(since.manifest, draft, table.entry) ||
        !HasPlacesOf(current.manifest, draft, table.entry))
      return refuse(Code::kConflict, "a new plan has moved it");
    composed.filters[name].replays = true;
    composed.base = current.manifest.identity;
  }
  return {};
}

std::string DescribeOverwritten(const Catalog& catalog, const DraftRecord& draft) {
  const VersionRecord* current = catalog.Current(draft.model);
  if (draft.kind != DraftKind::kPublish || draft.replays || draft.hold || current == nullptr) return "";
  std::vector<std::string> names;
  uint64_t last = 0;
  for (const DraftTable& table : draft.tables) {
    const std::optional<uint32_t> served = current->manifest.FindTable(table.entry.name);
    if (!IsReplaced(table) || !served || current->tables[*served].changed_in <= draft.began_at) continue;
    last = std::max(last, current->tables[*served].changed_in);
    if (names.size() <= kMostTablesNamed)
      names.push_back(names.size() < kMostTablesNamed ? table.entry.name : "others");
  }
  if (names.empty()) return "";
  return Cat("version ", draft.candidate->manifest.number, " overwrote the deltas to ", JoinNames(names),
             " that came after version ", draft.began_at, ", up to version ", last,
             "; --replay-since keeps such deltas");
}

}  // namespace sheaf
