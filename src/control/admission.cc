#include "control/admission.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/memory_ledger.h"
#include "control/candidate.h"
#include "control/copies.h"
#include "control/erasure_rules.h"
#include "control/holders.h"
#include "control/hosts.h"
#include "control/input_records.h"
#include "control/input_rules.h"
#include "control/lane_change.h"
#include "control/levels.h"
#include "control/plan_choice.h"
#include "control/predecessor.h"
#include "control/replay.h"
#include "control/retention.h"
#include "control/retry_keys.h"
#include "control/room.h"
#include "control/seating.h"
#include "control/served.h"
#include "control/writers.h"
#include "planner/planner.h"

namespace sheaf {
namespace {

// A controller takes about 16 bytes for each of a stored catalog, and a router 6 beside its caches.
constexpr uint64_t kMemoryPerCatalogByte = 32;
constexpr size_t kLeastCatalogLimit = size_t{1} << 20;

constexpr size_t kMaxOpenDrafts = 64;  // in each model
constexpr size_t kDraftsKeptForWaysOut = 8;
constexpr Duration kShortestIdleTimeout = 1s;
constexpr Duration kLongestIdleTimeout = 168h;

Status CheckLimits(const Catalog& catalog, const BeginDraft& request) {
  if (request.key.empty() || request.key.size() > kMaxKeyBytes) {
    return Error(Code::kInvalidArgument, "a retry key has 1 to ", kMaxKeyBytes, " bytes");
  }
  if (request.label.size() > kMaxLabelBytes) {
    return Error(Code::kInvalidArgument, "a label has at most ", kMaxLabelBytes, " bytes");
  }
  // It may drop every table, and add as many.
  if (request.tables.size() > 2 * kMaxTables)
    return Error(Code::kTooLarge, "a version has at most ", kMaxTables, " tables, not ",
                 request.tables.size());
  if (request.parts > kMaxParts) return Error(Code::kTooLarge, "a draft has at most ", kMaxParts, " parts");
  if (request.idle_timeout < kShortestIdleTimeout || request.idle_timeout > kLongestIdleTimeout) {
    return Error(Code::kInvalidArgument, "a draft's idle timeout is between a second and a week");
  }
  if (request.writer.size() > kMaxLabelBytes)
    return Error(Code::kInvalidArgument, "a writer's name has at most ", kMaxLabelBytes, " bytes");
  if (request.min_copies != 0 && (request.min_copies < 2 || request.min_copies > 3))
    return Error(Code::kInvalidArgument, "--min-copies is 2 or 3, not ", request.min_copies);
  if (request.min_copies > catalog.replica_count) {
    return Error(Code::kInvalidArgument, "--min-copies ", request.min_copies, " needs as many replicas, and ",
                 "the cluster has ", catalog.replica_count, " of each shard");
  }
  if (request.kind != DraftKind::kRollback && !request.restored.empty())
    return Error(Code::kInvalidArgument, "only a rollback can be of single tables");
  SHEAF_TRY(ValidateModelName(request.model));
  SHEAF_TRY(ValidateMetadata(request.meta));
  if (request.kind != DraftKind::kPublish && (request.hold || !request.meta.empty()))
    return Error(Code::kInvalidArgument, "only a publish can be held, or have its own metadata");
  if (request.whole_lanes && request.lanes.value_or(0) == 0)
    return Error(Code::kInvalidArgument, "whole lanes need a lane count: give --lanes");
  if (request.kind != DraftKind::kPublish && !catalog.HasModel(request.model))
    return NoSuchModel(request.model);
  if (catalog.FindModel(request.model) == nullptr && catalog.models.size() >= kMaxModels)
    return Error(Code::kTooLarge, "a cluster has at most ", kMaxModels,
                 " models besides the default: drop one");
  return {};
}

Status CheckBase(const Catalog& catalog, const BeginDraft& request) {
  if (const VersionRecord* base = catalog.FindVersion(request.base.value_or(0))) {
    if (base->manifest.model != request.model) return OfAnotherModel(*request.base, request.model);
    if (base->manifest.held)
      return Error(Code::kInvalidArgument, "version ", *request.base, " is held, so it cannot be a base");
  }
  const uint64_t current = catalog.CurrentNumber(request.model);
  const uint64_t base = request.base.value_or(0);
  if (base > current)
    return Error(Code::kConflict, "the base, version ", base, ", does not exist: the newest is ", current);
  if (base == 0 || ServedNumbers(catalog, request.model).Contains(base)) return {};
  return Error(Code::kConflict, "nothing shows that the base, version ", base,
               ", was current in this model: it was held, another model's, lost in a restore, or is too old. "
               "The newest is ",
               current);
}

Result<DraftTable> CheckChange(const VersionRecord* current, const TableChange& change) {
  SHEAF_TRY(ValidateTableName(change.name));
  const TableEntry* old = FindTableIn(current, change.name);
  const bool laned =
      old != nullptr ? old->laned : current != nullptr && LanesNewTables(current->manifest.plan);
  DraftTable table{{change.name, {}, change.upserts.value_or(0), laned}, change.change};
  if (change.change == ChangeKind::kReplace) {
    if (!change.shape) return Error(Code::kInvalidArgument, "table ", change.name, " needs a shape");
    SHEAF_TRY(ValidateShape(*change.shape).Within(Cat("table ", change.name)));
    table.entry.shape = *change.shape;
    return table;
  }
  if (change.change > ChangeKind::kDrop) return Error(Code::kInvalidArgument, "unknown change to a table");
  if (old == nullptr) {
    return Error(
        Code::kUnknownTable, "unknown table ", change.name,
        change.change == ChangeKind::kPatch ? ": a delta needs a table that was published in full" : "");
  }
  table.entry.shape = old->shape;
  return table;
}

bool ReplacesEverything(const Catalog& catalog, const DraftRecord& draft) {
  const VersionRecord* current = catalog.Current(draft.model);
  return current == nullptr || std::ranges::all_of(current->manifest.tables, [&](const TableEntry& table) {
           const DraftTable* change = draft.FindTable(table.name);
           return change != nullptr && change->change != ChangeKind::kPatch;
         });
}

Result<uint32_t> ShardsAskedFor(const Catalog& catalog, const BeginDraft& request, const ModelScope& scope) {
  const uint32_t own = ShardCountOf(catalog, request.model);
  const uint32_t shards = request.shards == 0 ? own : request.shards;
  if (shards == own || shards == catalog.shard_count || scope.all() || request.dry_run) return shards;
  return Error(Code::kPermissionDenied,
               "a new shard count acts on the whole cluster, and the certificate covers only some models");
}

Status PlanPublish(const Term& term, const BeginDraft& request, const ModelScope& scope, DraftRecord& draft) {
  const Catalog& catalog = term.catalog;
  if (request.tables.empty() && request.erasures && !request.copy) {
    const VersionRecord* current = catalog.Current(draft.model);
    draft.plan = current != nullptr ? current->manifest.plan : Plan();
    return {};
  }
  if (request.tables.empty() && !request.copy)
    return Error(Code::kInvalidArgument, "a publish needs at least one table");
  for (const TableChange& change : request.tables) {
    SHEAF_ASSIGN(draft.tables.emplace_back(), CheckChange(catalog.Current(draft.model), change));
  }
  const auto name_of = [](const DraftTable& table) -> const std::string& { return table.entry.name; };
  std::ranges::sort(draft.tables, {}, name_of);
  if (const auto twice = std::ranges::adjacent_find(draft.tables, {}, name_of); twice != draft.tables.end()) {
    return Error(Code::kInvalidArgument, "table ", twice->entry.name, " is named twice");
  }
  draft.terms = TermsOf(request);
  SHEAF_ASSIGN(draft.terms.predecessor, ChoosePredecessor(term, request, scope));
  SHEAF_TRY(CheckIntent(catalog, request, draft.terms.predecessor));
  draft.writer = WriterOf(term.caller, request);
  draft.is_writer_named = !request.writer.empty() && !request.writer.starts_with(kUnnamedWriter);
  SHEAF_TRY(CheckWriterKnows(catalog, request, draft.writer));
  RecordFiles(term, request, draft);
  draft.part_count = request.parts;
  // New lanes or shards move every row.
  if (request.diff && request.parts == 1 && !request.lanes && request.shards == 0)
    PatchWherePossible(catalog, draft);

  const VersionRecord* current = catalog.Current(draft.model);
  if (!draft.terms.wholes.empty()) draft.source = current->manifest.identity;
  SHEAF_TRY(PlanReplay(catalog, request, draft));
  if (draft.replays || !ReplacesEverything(catalog, draft)) {
    draft.plan = current->manifest.plan;
    PlaceLikePredecessor(term, draft);
    draft.lanes = request.lanes;
    if (request.shards != 0 && request.shards != draft.plan.shards) {
      return Error(Code::kInvalidArgument,
                   "only a publish that replaces every table, or a rebalance, sets the shard count");
    }
    if (request.lanes.value_or(0) == 0) return {};
    if (request.lanes == draft.plan.lanes && request.whole_lanes == draft.plan.whole) return {};
    return Error(Code::kInvalidArgument,
                 "only a publish that replaces every table, or a rebalance, sets the lanes");
  }
  // Nobody asked for a new plan, so it does not get in the way of other publishers.
  const auto other = std::ranges::find(catalog.drafts, draft.model, &DraftRecord::model);
  if (other != catalog.drafts.end() && !request.lanes && request.shards == 0) {
    draft.plan = current != nullptr ? current->manifest.plan : other->plan;
    for (DraftTable& table : draft.tables) table.entry.laned |= draft.plan.whole;
    PlaceLikePredecessor(term, draft);
    return {};
  }
  SHEAF_ASSIGN(const uint32_t shards, ShardsAskedFor(catalog, request, scope));
  draft.sets_shards = request.shards != 0;
  return ChoosePlan(term, request, shards, draft);
}

// For a rollback to a retired version: one with the same rows, to which the draft gives the target's label
// and metadata.
const VersionRecord* FindSubstitute(const Catalog& catalog, uint64_t number, DraftRecord& draft) {
  const std::vector<ServedVersion>& recent = catalog.Model(draft.model).recent;
  const auto target = std::ranges::find(recent, number, &ServedVersion::number);
  if (target == recent.end()) return nullptr;
  for (const VersionRecord& version : catalog.versions | std::views::reverse) {
    if (version.content != target->content || version.manifest.held) continue;
    draft.sets_meta = true;
    draft.meta = target->meta;
    if (draft.label.empty()) draft.label = target->label;
    return &version;
  }
  return nullptr;
}

// A rollback or a promotion.
Status PlanRestore(const Catalog& catalog, const BeginDraft& request, DraftRecord& draft) {
  const bool promotes = request.kind == DraftKind::kPromotion;
  const uint64_t number = request.rollback_to;
  const VersionRecord* source = catalog.FindVersion(number);
  if (source == nullptr && !promotes) source = FindSubstitute(catalog, number, draft);
  if (source == nullptr) {
    std::string choices;
    for (const VersionRecord& version : catalog.versions) {
      if (version.manifest.model == request.model && version.manifest.held == promotes)
        choices += Cat(' ', version.manifest.number);
    }
    const bool existed = number > 0 && number <= catalog.stamp.published;
    return Error(Code::kNotFound, "version ", number, existed ? " is retired" : " does not exist",
                 promotes ? "; held versions:" : "; retained versions:", choices.empty() ? " none" : choices);
  }
  if (source->manifest.model != request.model) return OfAnotherModel(number, request.model);
  if (source->manifest.held != promotes) {
    return Error(Code::kInvalidArgument, "version ", number,
                 promotes ? " is not held: use sheaf rollback" : " is held: use sheaf promote");
  }
  draft.source = source->manifest.identity;
  draft.began_at = request.base.value_or(kAnyBase);
  draft.restored = request.restored;
  if (!draft.restored.empty()) {
    draft.plan = catalog.Current(request.model)->manifest.plan;
    return {};
  }
  draft.plan = WithoutRemovedLanes(catalog, source->manifest);
  draft.lanes = source->lanes.value_or(0) != 0 && draft.plan.whole ? draft.plan.lanes : source->lanes;
  draft.traffic = source->traffic;
  draft.sets_shards = promotes && source->sets_shards;
  if (draft.label.empty() && !draft.sets_meta) draft.label = source->manifest.label;
  return {};
}

Status PlanRebalance(const Term& term, const BeginDraft& request, const ModelScope& scope,
                     DraftRecord& draft) {
  const VersionRecord* source = term.catalog.Current(draft.model);
  if (source == nullptr)
    return Error(Code::kNotFound, "there is nothing to rebalance: publish a version first");
  draft.source = source->manifest.identity;
  for (const TableEntry& table : source->manifest.tables)
    draft.tables.push_back({table, ChangeKind::kReplace});
  draft.part_count = source->manifest.plan.shards;
  draft.senders.resize(draft.part_count);
  SHEAF_ASSIGN(const uint32_t shards, ShardsAskedFor(term.catalog, request, scope));
  SHEAF_TRY(ChoosePlan(term, request, shards, draft));
  SimplifyRebalance(term.catalog, draft);
  if (draft.label.empty() && !draft.ChangesOnlyLanes()) draft.label = source->manifest.label;
  return {};
}

bool ChangesPlan(const Catalog& catalog, const DraftRecord& draft) {
  const VersionRecord* current = catalog.Current(draft.model);
  return draft.kind == DraftKind::kRebalance ||
         (draft.kind == DraftKind::kPublish && current != nullptr && draft.plan != current->manifest.plan);
}

bool OnlyPatches(const DraftRecord& draft) {
  return draft.terms.wholes.empty() && std::ranges::count(draft.tables, ChangeKind::kPatch,
                                                          &DraftTable::change) == std::ssize(draft.tables);
}

// Whether the draft would most likely fail, or make the other fail, if it began now. Two drafts that write
// the same table do not wait for each other, since the first one's publisher may be dead: the first to commit
// wins.
bool MustWaitFor(const Catalog& catalog, const DraftRecord& draft, const DraftRecord& other) {
  if (draft.kind == DraftKind::kRollback || draft.model != other.model) return false;
  if (draft.ChangesOnlyLanes()) return ChangesPlan(catalog, other);
  if (other.ChangesOnlyLanes()) return ChangesPlan(catalog, draft);
  if (draft.kind == DraftKind::kRebalance || other.kind == DraftKind::kRebalance) return true;
  if (draft.kind == DraftKind::kPromotion || other.hold) return false;
  // A rebuild with no base overwrites deltas, whatever its plan.
  if (other.state == DraftState::kWriting) {
    return !draft.IsErasure() && ChangesPlan(catalog, other) && !ReplacesEverything(catalog, draft) &&
           !(other.overtakes_deltas && catalog.IsUpgraded() && OnlyPatches(draft));
  }
  // Such deltas may come without a gap, so only those that were there first are waited for.
  const bool came_later = draft.asked != Ticket() && draft.asked < other.asked;
  if (IsFreeDelta(catalog, other) && (IsFreeDelta(catalog, draft) || came_later)) return false;
  const auto shared = [&](const DraftTable& table) { return other.FindTable(table.entry.name) != nullptr; };
  return Restores(other.kind) || ChangesPlan(catalog, other) || std::ranges::any_of(draft.tables, shared);
}

// A rollback, a promotion or a drop, for which the limits keep room.
bool IsWayOut(const DraftRecord& draft) {
  return draft.kind != DraftKind::kRebalance && !draft.hold &&
         std::ranges::all_of(draft.tables,
                             [](const DraftTable& table) { return table.change == ChangeKind::kDrop; });
}

std::optional<std::string> FindMissingReplicas(const Term& term, const Holders& seats, uint32_t shards) {
  const uint32_t needed = Quorum(term.catalog);
  for (uint32_t shard = 0; shard < std::min<size_t>(shards, seats.size()); ++shard) {
    const std::vector<std::string>& names = seats[shard];
    const uint32_t up = CountNodes(names, [&](const std::string& name) { return term.fleet.IsUp(name); });
    if (up < needed) return Cat("shard ", shard, " has ", up, " live replicas, and a publish needs ", needed);
  }
  return std::nullopt;
}

// Spares the publisher an upload that could only fail.
std::optional<std::string> FindMissingCopies(const Term& term, const DraftRecord& draft) {
  if (draft.min_copies <= Quorum(term.catalog) || draft.plan.shards > term.catalog.replicas.size())
    return std::nullopt;
  const Holders holders = ChooseHolders(term, term.catalog, draft);
  for (uint32_t shard = 0; shard < holders.size(); ++shard) {
    const uint32_t live =
        CountNodes(holders[shard], [&](const std::string& name) { return term.fleet.IsExpected(name); });
    if (live < draft.min_copies)
      return Cat("only ", live, " live nodes can hold shard ", shard, ", and --min-copies is ",
                 draft.min_copies);
  }
  return std::nullopt;
}

Status SeatNewShards(const Term& term, const DraftRecord& draft, Catalog& catalog) {
  const uint32_t shards = draft.plan.shards;
  if (shards <= catalog.replicas.size()) return {};
  catalog.replicas.resize(shards, std::vector<std::string>(catalog.replica_count));
  const uint32_t vacant = FillNewSeats(term, draft, catalog);
  if (vacant == 0) return {};
  return Error(Code::kConflict, shards, " shards need ", vacant,
               " more spare nodes, with each shard's replicas on different machines");
}

Status AssignNodes(const Term& term, Catalog& catalog, DraftRecord& draft) {
  if (draft.ChangesOnlyLanes()) catalog.replicas = SeatsForLaneChange(term, draft);
  SHEAF_TRY(SeatNewShards(term, draft, catalog));
  draft.holders = Restores(draft.kind) ? Holders(draft.plan.shards) : ChooseHolders(term, catalog, draft);
  AddHosts(term, catalog, draft);
  return {};
}

// Moves a retried publish back to the base of its first try, so that it cannot undo what came in between.
Status KeepFirstBase(const Catalog& catalog, DraftRecord& draft) {
  const std::optional<uint64_t> first = BaseOfFirstTry(catalog, draft);
  if (draft.kind != DraftKind::kPublish || !first || *first >= draft.began_at) return {};
  draft.began_at = *first;
  draft.overtakes_deltas = IsWritersLatest(catalog, draft);
  const Status status = Compose(catalog, draft).status();
  if (status.ok()) return {};
  return Error(status.code(), status.message(), ", on which the key ", draft.key,
               " was first tried: to publish over that, use a new key");
}

// Room can be made only before rows are sent. So where some could be, a table that does not say how many rows
// it has is taken to keep its count.
void GuessRows(const Term& term, DraftRecord& draft) {
  if (!draft.retire_early && term.catalog.Model(draft.model).by_age.for_s == 0) return;
  DraftRecord guessed = draft;
  for (DraftTable& table : guessed.tables) {
    const TableEntry* served = FindTableIn(term.catalog.Current(draft.model), table.entry.name);
    if (table.change == ChangeKind::kReplace && table.entry.rows == 0 && served != nullptr)
      table.entry.rows = served->rows;
  }
  if (guessed.tables != draft.tables && !ListVersionsInTheWay(term, guessed).empty())
    draft.tables = std::move(guessed.tables);
}

// The catalog's size once every open draft has its parts and its candidate, and optionally with one more of
// the largest version, as a rollback would add.
size_t ProjectedBytes(const Catalog& catalog, bool with_rollback) {
  // Events and old keys have bounds of their own, and must not use up the room for a way out.
  size_t bytes = Encode(catalog).size() - Encode(catalog.events).size() - catalog.spent_keys.size() -
                 Encode(catalog.paged_keys).size();
  size_t largest = 0;
  for (const VersionRecord& version : catalog.versions) largest = std::max(largest, Encode(version).size());
  for (const DraftRecord& draft : catalog.drafts) {
    const Result<Composition> composed = Compose(catalog, draft);
    if (!composed.ok()) continue;
    const size_t version_bytes = Encode(composed->version).size() + Encode(catalog.replicas).size();
    largest = std::max(largest, version_bytes);
    if (!draft.candidate) bytes += (draft.part_count - draft.parts.size()) * PartBytes(draft) + version_bytes;
  }
  return with_rollback ? bytes + largest : bytes;
}

// What a model's versions and drafts add to that.
size_t ProjectedBytesOf(const Catalog& catalog, const std::string& model) {
  Catalog others = catalog;
  std::erase_if(others.versions,
                [&](const VersionRecord& version) { return version.manifest.model == model; });
  std::erase_if(others.drafts, [&](const DraftRecord& draft) { return draft.model == model; });
  return ProjectedBytes(catalog, /*with_rollback=*/false) - ProjectedBytes(others, /*with_rollback=*/false);
}

struct CatalogLimit {
  size_t bytes = 0;
  std::string set_by;  // the server whose memory lowers it, if any
};

// Nodes judge their own room when a draft opens. Controllers and routers cannot refuse a catalog or a view.
CatalogLimit LimitByMemory(const Term& term) {
  CatalogLimit limit{.bytes = term.options.max_catalog_bytes};
  const auto fit = [&](const std::string& server, uint64_t usable_memory) {
    const size_t bytes = std::max<size_t>(usable_memory / kMemoryPerCatalogByte, kLeastCatalogLimit);
    if (bytes < limit.bytes) limit = {bytes, server};
  };
  fit("the controllers", UsableMemory());
  for (const auto& [name, router] : term.fleet.routers()) {
    const bool may_return = term.fleet.RouterSilentFor(name) < term.options.replace_after;
    if (may_return && router.last.usable_memory > 0) fit(name, router.last.usable_memory);
  }
  return limit;
}

// Whether the newest draft fits. A way out may go a quarter over the limit, and then retires its own model's
// versions early. If it has none to give, it may go half over, so that no model can take another's way out.
// Any draft may use that quarter if it leaves as much of it free as its model takes. So the model that has
// filled the catalog is refused, and smaller ones are not.
Status FitInCatalog(const Term& term, Catalog& catalog) {
  const DraftRecord& draft = catalog.drafts.back();
  const bool is_way_out = IsWayOut(draft);
  // A small container is no reason to retire a version early.
  const auto [limit, set_by] =
      is_way_out ? CatalogLimit{.bytes = term.options.max_catalog_bytes} : LimitByMemory(term);
  const size_t margin = is_way_out ? limit / 4 : 0;
  std::vector<uint64_t> retired;
  for (size_t bytes = 0; (bytes = ProjectedBytes(catalog, !is_way_out)) > limit + margin;) {
    if (!is_way_out && bytes + ProjectedBytesOf(catalog, draft.model) <= limit + limit / 4) break;
    const std::optional<uint64_t> number =
        is_way_out ? RetireLeastNeeded(catalog, draft.model) : RetireOldestKeptByAge(catalog, draft.model);
    if (!number && bytes <= limit + 2 * margin) break;
    if (!number) {
      return Error(Code::kTooLarge, "the catalog would take ", bytes,
                   " bytes, with room for a rollback, above its limit of ", limit,
                   ": wait for versions to retire, or use fewer tables or shorter names",
                   set_by.empty() ? "" : Cat(", or give ", set_by, " more memory"));
    }
    retired.push_back(*number);
  }
  for (const uint64_t number : retired)
    term.Log("retired version ", number, " early, since the catalog is full");
  return {};
}

// What takes room besides the model's own history. Other models go unnamed, since the caller may lack their
// rights.
std::string DescribeOccupants(const Catalog& catalog, const std::string& model) {
  std::vector<std::string> occupants;
  for (const VersionRecord& version : catalog.versions) {
    const Manifest& manifest = version.manifest;
    const bool is_others = manifest.model != model;
    if (!is_others && !version.pinned && !manifest.held) continue;
    occupants.push_back(Cat(manifest.number,
                            version.pinned  ? " (pinned)"
                            : manifest.held ? " (held)"
                                            : "",
                            is_others ? " of another model" : ""));
  }
  return occupants.empty() ? "" : Cat("; room is also taken by versions ", JoinNames(occupants));
}

}  // namespace

uint32_t ShardCountOf(const Catalog& catalog, const std::string& model) {
  const uint32_t own = catalog.Model(model).shard_count;
  return own != 0 ? own : catalog.shard_count;
}

Result<DraftRecord> PlanDraft(const Term& term, const BeginDraft& request, const ModelScope& scope) {
  SHEAF_TRY(CheckLimits(term.catalog, request));
  SHEAF_TRY(CheckBase(term.catalog, request));
  if (const std::string_view option = OptionThatNeedsUpgrade(request); !option.empty())
    SHEAF_TRY(CheckUpgraded(term, option));
  SHEAF_TRY(CheckCopyRules(term.catalog, request));
  DraftRecord draft;
  draft.model = request.model;
  draft.copy = request.copy;
  draft.hold = request.hold;
  draft.meta = request.meta;
  draft.overtakes_deltas = request.kind == DraftKind::kPublish && !request.base && !request.diff;
  draft.key = request.key;
  draft.fingerprint = Fingerprint(request);
  draft.attempt = request.attempt;
  draft.asked = request.asked;
  draft.label = request.label;
  draft.kind = request.kind;
  draft.began_at = request.base.value_or(term.catalog.CurrentNumber(request.model));
  draft.allow_shrink = request.allow_shrink;
  draft.idle_timeout = request.idle_timeout;
  draft.min_copies = request.min_copies;
  draft.retire_early = request.retire_early;
  SHEAF_TRY(PlanErasures(term.catalog, request, draft));
  if (request.kind == DraftKind::kPublish) {
    SHEAF_TRY(PlanPublish(term, request, scope, draft));
  } else if (Restores(request.kind)) {
    SHEAF_TRY(PlanRestore(term.catalog, request, draft));
  } else if (request.kind == DraftKind::kRebalance) {
    SHEAF_TRY(PlanRebalance(term, request, scope, draft));
  } else {
    return Error(Code::kInvalidArgument, "unknown kind of draft");
  }
  SHEAF_TRY(Compose(term.catalog, draft));
  SHEAF_TRY(KeepFirstBase(term.catalog, draft));
  GuessRows(term, draft);
  return draft;
}

std::optional<Obstacle> FindObstacle(const Term& term, const DraftRecord& draft) {
  const Catalog& catalog = term.catalog;
  const auto open = static_cast<size_t>(std::ranges::count(catalog.drafts, draft.model, &DraftRecord::model));
  if (open >= kMaxOpenDrafts + (IsWayOut(draft) ? kDraftsKeptForWaysOut : 0))
    return Obstacle{Cat(open, " drafts are open, the most that a model can have")};
  for (const DraftRecord& other : catalog.drafts) {
    if (MustWaitFor(catalog, draft, other)) {
      return Obstacle{
          Cat("the ", DraftKindName(other.kind), " with key ", other.key, " must end or be cancelled first"),
          other.kind == DraftKind::kRebalance || other.state != DraftState::kWriting};
    }
  }
  std::optional<std::string> missing =
      FindMissingReplicas(term, SeatsForLaneChange(term, draft), draft.plan.shards);
  if (!missing) missing = FindMissingCopies(term, draft);
  return missing ? std::optional(Obstacle{*std::move(missing)}) : std::nullopt;
}

Status AdviseOnRoom(const Term& term, const DraftRecord& draft, const Status& refusal) {
  if (refusal.code() != Code::kNoSpace) return refusal;
  const Catalog& catalog = term.catalog;
  std::string message = refusal.message() + DescribeOccupants(catalog, draft.model);
  DraftRecord agreeing = draft;
  agreeing.retire_early = true;
  if (ListVersionsInTheWay(term, agreeing).size() > ListVersionsInTheWay(term, draft).size())
    message += "; --retire-early would first retire the version that this publish's commit would";
  if (AddsShards(catalog, draft))
    message +=
        "; with more shards or spares, in several zones, new nodes could hold the full ones' shares "
        "meanwhile";
  if (draft.plan.lanes == 1) return {refusal.code(), message};
  if (draft.plan.whole) {
    return Error(refusal.code(), message, "; each of the ", draft.plan.lanes,
                 " whole lanes holds every table on ", draft.plan.lane_size(),
                 " shards: fewer lanes need less, and `sheaf plan` shows how much");
  }
  return Error(
      refusal.code(), message, "; the plan has ", draft.plan.lanes, " lanes, and wide tables on ",
      draft.plan.wide_width(), " of ", draft.plan.shards,
      " shards: --lanes 1, in a rebalance or a publish of every table, stores each row once, over all");
}

Holders ForeseeReplicas(const Term& term, DraftRecord draft) {
  Holders replicas = term.catalog.replicas;
  Catalog next = term.catalog;
  if (!AssignNodes(term, next, draft).ok()) return replicas;
  for (uint32_t shard = 0; shard < std::min(replicas.size(), draft.holders.size()); ++shard)
    replicas[shard] = ActingReplicas(next, draft.holders[shard], shard);
  return replicas;
}

Result<Uid> OpenDraft(Term& term, const BeginDraft& request, DraftRecord draft) {
  Catalog next = term.catalog;
  SHEAF_TRY(AssignNodes(term, next, draft));
  const Uid id{term.random.Next(), next.next_serial++};
  draft.id = id;
  draft.author = term.caller;
  const bool takes_rows = !Restores(draft.kind);
  draft.asked = term.NewTicket();
  if (request.asked != Ticket()) draft.asked = std::min(draft.asked, request.asked);
  next.EditModel(draft.model);
  if (takes_rows && ReplacesEverything(next, draft)) draft.traffic = PlanningTraffic(term, request, draft);
  RememberTry(next, draft);
  next.drafts.push_back(std::move(draft));
  SHEAF_TRY(FitInCatalog(term, next));
  term.catalog = std::move(next);
  return id;
}

}  // namespace sheaf
