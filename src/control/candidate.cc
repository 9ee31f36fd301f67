#include "control/candidate.h"

#include <algorithm>
#include <map>
#include <utility>

#include "control/copies.h"
#include "control/erasure_rules.h"
#include "control/input_records.h"
#include "control/input_rules.h"
#include "control/recovery.h"
#include "control/replay.h"
#include "control/reruns.h"

namespace sheaf {
namespace {

constexpr size_t kRememberedDrops = 200;

struct Table {
  TableEntry entry;
  TableRecord record;
  Plan placed_by;
};
using Tables = std::map<std::string, Table>;

Tables TablesOf(const VersionRecord* version) {
  Tables tables;
  for (size_t i = 0; version != nullptr && i < version->tables.size(); ++i) {
    const TableEntry& entry = version->manifest.tables[i];
    tables.emplace(entry.name, Table{entry, version->tables[i], version->manifest.plan});
  }
  return tables;
}

// Whether each row of the table is where `plan` would put it.
bool Fits(const Table& table, Plan plan) {
  return table.placed_by.shards == plan.shards && table.placed_by.whole == plan.whole &&
         Placement(table.placed_by, table.entry) == Placement(plan, table.entry);
}

Status PlanChanged() {
  return Error(Code::kConflict, "the cluster's plan changed while the draft was open: publish again");
}

Status CheckNotDropped(const Catalog& catalog, const DraftRecord& draft, const std::string& name) {
  const ModelRecord& model = catalog.Model(draft.model);
  const auto dropped = model.dropped_in.find(name);
  const bool listed = dropped != model.dropped_in.end();
  if ((listed ? dropped->second : model.drops_forgotten_in) <= draft.began_at) return {};
  return Error(Code::kConflict, "table ", name,
               listed ? Cat(" was dropped by version ", dropped->second) : " may have been dropped",
               ", after this publish's base, version ", draft.began_at);
}

Status CheckUnchanged(const DraftRecord& draft, const std::string& name, uint64_t changed_in) {
  if (changed_in <= draft.began_at) return {};
  return Error(Code::kConflict, "table ", name, " was changed by version ", changed_in,
               ", after this publish's base, version ", draft.began_at,
               draft.terms.wholes.contains(name)
                   ? ". A diff compares with that one version, so beside deltas to its table, publish "
                     "without --diff"
                   : "");
}

// The last version whose change to the table the draft must have known of.
uint64_t LastConflict(const DraftRecord& draft, bool is_free_delta, const DraftTable& change,
                      const TableRecord& served) {
  const bool passes_deltas = change.change == ChangeKind::kReplace ? draft.overtakes_deltas : is_free_delta;
  return passes_deltas ? served.replaced_in : served.changed_in;
}

// An earlier release has only the flags.
uint64_t LastWithdrawal(const TableRecord& table) {
  return table.rolled_back || table.overtook ? table.changed_in : table.withdrawn_in;
}

// Whether the table ends up as its input alone says.
bool IsRebuilt(const DraftRecord& draft, const std::string& name) {
  const DraftTable* change = draft.FindTable(name);
  return change != nullptr && (change->change != ChangeKind::kPatch || draft.terms.wholes.contains(name));
}

Status Apply(const Catalog& catalog, const DraftRecord& draft, bool is_free_delta, const DraftTable& change,
             Tables& tables) {
  const std::string& name = change.entry.name;
  const auto found = tables.find(name);
  if (found == tables.end()) {
    SHEAF_TRY(CheckNotDropped(catalog, draft, name));
  } else {
    SHEAF_TRY(CheckUnchanged(draft, name, LastConflict(draft, is_free_delta, change, found->second.record)));
  }
  const InputRecord input =
      RecordAfter(draft, change, found == tables.end() ? InputRecord() : found->second.record.input);
  if (change.change == ChangeKind::kReplace) {
    const auto ids = draft.terms.ids.find(name);
    const TableRecord record{.ids = ids == draft.terms.ids.end() ? IdOrigin::kUnknown : ids->second,
                             .input = input};
    tables[name] = {change.entry, record, draft.plan};
    return {};
  }
  if (found == tables.end())
    return Error(Code::kConflict, "table ", name, " was dropped while the draft was open");
  if (change.change == ChangeKind::kDrop) {
    tables.erase(found);
    return {};
  }
  if (const auto ids = draft.terms.ids.find(name);
      ids != draft.terms.ids.end() && draft.terms.wholes.contains(name))
    found->second.record.ids = ids->second;
  found->second.record.input = input;
  const TableEntry& patched = found->second.entry;
  const bool same_places = patched.laned == change.entry.laned && Fits(found->second, draft.plan);
  return same_places ? Status() : PlanChanged();
}

Result<Composition> ComposePublish(const Catalog& catalog, const DraftRecord& draft) {
  const VersionRecord* current = catalog.Current(draft.model);
  Tables tables = TablesOf(current);
  const bool is_free_delta = IsFreeDelta(catalog, draft);
  for (const DraftTable& change : draft.tables)
    SHEAF_TRY(Apply(catalog, draft, is_free_delta, change, tables));
  if (current != nullptr) SHEAF_TRY(CheckIsNoRerun(catalog, *current, draft));

  const auto all_fit = [&](Plan plan) {
    return plan.shards == draft.plan.shards &&
           std::ranges::all_of(tables, [&](const auto& table) { return Fits(table.second, plan); });
  };
  Composition composed;
  Manifest& manifest = composed.version.manifest;
  manifest.plan = draft.plan;
  if (!all_fit(draft.plan)) {
    if (current == nullptr || !all_fit(current->manifest.plan)) return PlanChanged();
    manifest.plan = current->manifest.plan;
  }
  for (auto& [name, table] : tables) {
    const DraftTable* change = draft.FindTable(name);
    if (change == nullptr || change->change == ChangeKind::kPatch) composed.base = current->manifest.identity;
    manifest.tables.push_back(std::move(table.entry));
    composed.version.tables.push_back(table.record);
  }
  manifest.meta = draft.meta;
  if ((draft.IsErasure() && current != nullptr) ||
      !std::ranges::all_of(tables, [&](const auto& table) { return IsRebuilt(draft, table.first); }))
    manifest.meta.insert(current->manifest.meta.begin(), current->manifest.meta.end());
  return composed;
}

// The last version that changed or dropped any of the model's tables.
uint64_t LastChange(const Catalog& catalog, const std::string& name) {
  const ModelRecord& model = catalog.Model(name);
  uint64_t last = model.drops_forgotten_in;
  for (const auto& [table, number] : model.dropped_in) last = std::max(last, number);
  for (const auto& [table, served] : TablesOf(catalog.Current(name)))
    last = std::max(last, served.record.changed_in);
  return last;
}

// A rollback of some tables. The others, and the metadata, stay as they are.
Result<Composition> ComposeRestoredTables(const Catalog& catalog, const DraftRecord& draft) {
  const VersionRecord& current = *catalog.Current(draft.model);
  const VersionRecord& source = *catalog.FindVersion(draft.source);
  if (current.manifest.plan != draft.plan) return PlanChanged();
  const Tables earlier = TablesOf(&source);
  Tables tables = TablesOf(&current);
  for (const std::string& name : draft.restored) {
    const auto restored = earlier.find(name);
    if (restored == earlier.end()) {
      return Error(Code::kUnknownTable, "version ", source.manifest.number, " has no table ", name,
                   tables.contains(name) ? ": to remove it, use sheaf publish --drop" : "");
    }
    if (!Fits(restored->second, draft.plan) && !source.manifest.plan.HasLanesLike(draft.plan)) {
      return Error(Code::kConflict, "table ", name, " was placed by another plan in version ",
                   source.manifest.number, ": roll back the whole model, or export the table and publish it");
    }
    const auto served = tables.find(name);
    SHEAF_TRY(served == tables.end() ? CheckNotDropped(catalog, draft, name)
                                     : CheckUnchanged(draft, name, served->second.record.changed_in));
    tables.insert_or_assign(name, restored->second);
  }
  Composition composed{.base = current.manifest.identity};
  composed.version.manifest.plan = draft.plan;
  composed.version.manifest.meta = current.manifest.meta;
  for (auto& [name, table] : tables) {
    composed.version.manifest.tables.push_back(std::move(table.entry));
    composed.version.tables.push_back(table.record);
  }
  return composed;
}

Result<Composition> ComposeFromSource(const Catalog& catalog, const DraftRecord& draft) {
  if (!draft.restored.empty()) return ComposeRestoredTables(catalog, draft);
  const VersionRecord& source = *catalog.FindVersion(draft.source);
  const uint64_t current = catalog.CurrentNumber(draft.model);
  // A rebalance has sent the rows of its source, and any other draft leaves out what has been erased since.
  if (current > draft.began_at && (draft.kind == DraftKind::kRebalance ||
                                   LastBeforeErasures(*catalog.Current(draft.model)) > draft.began_at)) {
    return Error(Code::kConflict, "version ", current, " was published after the base, version ",
                 draft.began_at);
  }
  if (draft.kind == DraftKind::kPromotion && draft.began_at == kAnyBase) {
    const uint64_t table_changed_in = LastChange(catalog, draft.model);
    const uint64_t last = std::max(table_changed_in, catalog.Model(draft.model).meta_changed_in);
    if (last > source.manifest.number) {
      return Error(Code::kConflict, "version ", last, " changed ",
                   last == table_changed_in ? "a table" : "the metadata", " after version ",
                   source.manifest.number,
                   " was held: to withdraw that change and promote it anyway, pass --base ", current);
    }
  }
  Composition composed;
  composed.version.manifest = source.manifest;
  composed.version.tables = source.tables;
  composed.version.content = source.content;
  if (draft.sets_meta) composed.version.manifest.meta = draft.meta;
  composed.version.manifest.plan = draft.plan;
  if (Restores(draft.kind)) {
    composed.base = draft.source;
    return composed;
  }
  for (TableEntry& table : composed.version.manifest.tables)
    table.laned = draft.FindTable(table.name)->entry.laned;
  return composed;
}

Result<Composition> ComposeLaneChange(const Catalog& catalog, const DraftRecord& draft) {
  const VersionRecord& current = *catalog.Current(draft.model);
  if (!current.manifest.plan.HasLanesLike(draft.plan)) return PlanChanged();
  Composition composed{
      .version = {.manifest = current.manifest, .content = current.content, .tables = current.tables},
      .base = current.manifest.identity};
  composed.version.manifest.plan = draft.plan;
  return composed;
}

Result<Digest> WholeTable(const Manifest& manifest, size_t table,
                          const std::vector<std::vector<Digest>>& shards) {
  const Placement placement(manifest.plan, manifest.tables[table]);
  std::vector<Digest> copies(placement.copies());
  for (uint32_t shard = 0; shard < manifest.plan.shards; ++shard) {
    if (const std::optional<uint32_t> copy = placement.CopyOn(shard)) {
      copies[*copy] += shards[shard][table];
    } else if (shards[shard][table].rows > 0) {
      return Error(Code::kCorrupt, "shard ", shard, " holds rows of table ", manifest.tables[table].name,
                   ", which the plan puts elsewhere");
    }
  }
  if (std::ranges::count(copies, copies.front()) != std::ssize(copies)) {
    return Error(Code::kCorrupt, "the lanes hold different rows for table ", manifest.tables[table].name);
  }
  return copies.front();
}

bool HaveSameRows(const VersionRecord& a, const VersionRecord& b) {
  const auto same_table = [](const TableEntry& x, const TableEntry& y) {
    return x.name == y.name && x.shape == y.shape;
  };
  return std::ranges::equal(a.manifest.tables, b.manifest.tables, same_table) &&
         std::ranges::equal(a.tables, b.tables, {}, &TableRecord::digest, &TableRecord::digest);
}

uint64_t ContentOf(const Catalog& catalog, const VersionRecord& candidate) {
  uint64_t content = candidate.manifest.number;
  for (const VersionRecord& version : catalog.versions) {
    if (version.manifest.model == candidate.manifest.model && HaveSameRows(version, candidate))
      content = version.content;
  }
  return content;
}

// A new model's comes from the random half of the draft's identity, since a restore takes any counter back.
uint32_t ModelSerialFor(const Catalog& catalog, const DraftRecord& draft) {
  if (catalog.HasModel(draft.model)) return catalog.Model(draft.model).serial;
  auto serial = static_cast<uint32_t>(draft.id.high);
  const auto has_it = [&](const auto& model) { return model.second.serial == serial; };
  while (serial == kDefaultModel || std::ranges::any_of(catalog.models, has_it)) ++serial;
  return serial;
}

}  // namespace

bool IsFreeDelta(const Catalog& catalog, const DraftRecord& draft) {
  const auto is_patch = [](const DraftTable& table) { return table.change == ChangeKind::kPatch; };
  return catalog.IsUpgraded() && draft.overtakes_deltas && draft.terms.wholes.empty() &&
         std::ranges::all_of(draft.tables, is_patch);
}

Result<Composition> Compose(const Catalog& catalog, const DraftRecord& draft) {
  SHEAF_ASSIGN(Composition composed, draft.kind == DraftKind::kPublish ? ComposePublish(catalog, draft)
                                     : draft.ChangesOnlyLanes()        ? ComposeLaneChange(catalog, draft)
                                                                       : ComposeFromSource(catalog, draft));
  if (!draft.ChangesOnlyLanes() || !draft.label.empty()) composed.version.manifest.label = draft.label;
  composed.version.manifest.model = draft.model;
  composed.version.manifest.held = draft.hold;
  composed.version.kind = draft.kind;
  SHEAF_TRY(ComposeSource(catalog, draft, composed.version.manifest));
  ApplyErasures(catalog, draft, composed);
  SHEAF_TRY(ApplyReplay(catalog, draft, composed));
  SHEAF_TRY(composed.version.manifest.Validate());
  return composed;
}

Status SettleDigests(const Catalog& catalog, const DraftRecord& draft,
                     const std::vector<std::vector<Digest>>& shards, VersionRecord& candidate,
                     const LeftOut& left_out) {
  const Tables before = TablesOf(catalog.Current(draft.model));
  for (size_t i = 0; i < candidate.tables.size(); ++i) {
    TableEntry& entry = candidate.manifest.tables[i];
    SHEAF_ASSIGN(const Digest digest, WholeTable(candidate.manifest, i, shards));
    const bool changes = draft.kind == DraftKind::kPublish && draft.FindTable(entry.name) != nullptr;
    const auto erased = left_out.find(entry.name);
    const bool is_known = erased == left_out.end() || erased->second;
    Digest with_erased = digest;
    if (erased != left_out.end()) with_erased += erased->second.value_or(LeftOutRows()).all;
    if (changes && !is_known &&
        (draft.terms.wholes.contains(entry.name) || draft.terms.declared_rows.contains(entry.name))) {
      return Error(Code::kUnavailable, "no live node of some shard has counted the input's rows of table ",
                   entry.name, ": they have restarted");
    }
    if (!changes && is_known && with_erased != candidate.tables[i].digest) {
      return Error(Code::kCorrupt, "the nodes' rows of table ", entry.name,
                   " differ from those that were published");
    }
    const auto old = before.find(entry.name);
    if (changes) {
      SHEAF_TRY(CheckWhole(draft, entry.name, with_erased));
      SHEAF_TRY(CheckRowCount(draft, *draft.FindTable(entry.name),
                              old == before.end() ? nullptr : &old->second.entry, with_erased.rows));
      SHEAF_TRY(CheckNotEmptied(catalog, draft, entry.name, with_erased.rows));
    }
    entry.rows = digest.rows;
    candidate.tables[i].digest = digest;
  }
  SHEAF_TRY(CheckEqualsSource(draft, candidate));
  candidate.shard_checksums.clear();
  for (const auto& tables : shards) candidate.shard_checksums.push_back(ShardChecksum(tables));
  return {};
}

Status ConfirmDigests(const std::vector<std::vector<Digest>>& shards, VersionRecord& candidate) {
  Status changed(Code::kCorrupt, "the nodes' rows changed after they were sealed");
  for (size_t i = 0; i < candidate.tables.size(); ++i) {
    const Result<Digest> digest = WholeTable(candidate.manifest, i, shards);
    if (!digest.ok() || *digest != candidate.tables[i].digest) return changed;
  }
  for (uint32_t shard = 0; shard < shards.size(); ++shard) {
    const uint64_t checksum = ShardChecksum(shards[shard]);
    if (candidate.ChecksumOf(shard).value_or(checksum) != checksum) return changed;
    candidate.shard_checksums[shard] = checksum;
  }
  return {};
}

void RecordChanges(Catalog& catalog, const Manifest& next) {
  ModelRecord& model = catalog.EditModel(next.model);
  const VersionRecord* current = catalog.Current(next.model);
  if (current != nullptr && current->manifest.meta != next.meta) model.meta_changed_in = next.number;
  for (const TableEntry& table : next.tables) model.dropped_in.erase(table.name);
  for (const auto& [name, table] : TablesOf(catalog.Current(next.model))) {
    if (!next.FindTable(name)) model.dropped_in[name] = next.number;
  }
  while (model.dropped_in.size() > kRememberedDrops) {
    const auto oldest =
        std::ranges::min_element(model.dropped_in, {}, [](const auto& drop) { return drop.second; });
    model.drops_forgotten_in = oldest->second;
    model.dropped_in.erase(oldest);
  }
}

void AssignNumber(const Catalog& catalog, const DraftRecord& draft, VersionRecord& candidate) {
  const uint64_t number = catalog.next_number;
  candidate.manifest.number = number;
  candidate.manifest.model_serial = ModelSerialFor(catalog, draft);
  const bool lost_rows =
      draft.kind != DraftKind::kPublish && !HaveSameRows(*catalog.FindVersion(draft.source), candidate);
  if (draft.kind == DraftKind::kPublish || !draft.restored.empty() || lost_rows)
    candidate.content = ContentOf(catalog, candidate);
  const Tables before = TablesOf(catalog.Current(draft.model));
  for (size_t i = 0; i < candidate.tables.size(); ++i) {
    const TableEntry& entry = candidate.manifest.tables[i];
    TableRecord& table = candidate.tables[i];
    const auto found = before.find(entry.name);
    const TableRecord old = found != before.end() ? found->second.record : TableRecord();
    const bool written = draft.kind == DraftKind::kPublish && draft.FindTable(entry.name) != nullptr;
    const bool same = !written && found != before.end() && found->second.entry.shape == entry.shape &&
                      (old.digest == table.digest || draft.kind == DraftKind::kPublish);
    table.changed_in = same ? old.changed_in : number;
    table.replaced_in = same || (written && !IsRebuilt(draft, entry.name)) ? old.replaced_in : number;
    if (written) DateRebuild(draft, *draft.FindTable(entry.name), old.input, table);
    if (draft.kind == DraftKind::kRollback) KeepHabits(table, old);
    if (draft.kind == DraftKind::kPromotion)
      KeepHabits(table, old, catalog.FindVersion(draft.source)->manifest.number);
    table.rolled_back = same ? old.rolled_back : draft.kind == DraftKind::kRollback;
    if (same) {
      table.overtook = old.overtook;
    } else if (draft.kind == DraftKind::kPromotion) {
      const VersionRecord& held = *catalog.FindVersion(draft.source);
      table.overtook = held.tables[i].overtook || held.manifest.number < catalog.resumed_at ||
                       old.changed_in > held.manifest.number ||
                       (found == before.end() && LastChange(catalog, draft.model) > held.manifest.number);
    } else {
      // An export has the rows of an earlier moment, which is news unless they are the served ones anyway.
      const bool goes_back = found == before.end()
                                 ? catalog.resumed_at != 0 || catalog.stamp.published != 0
                                 : old.digest != table.digest || old.overtook || old.rolled_back ||
                                       old.changed_in < catalog.resumed_at;
      const bool is_backup = draft.terms.is_export || (found == before.end() && ReplacesLostCluster(catalog));
      const bool overwrites =
          IsRebuilt(draft, entry.name) && !draft.replays && old.changed_in > draft.began_at;
      table.overtook = written && (overwrites || (is_backup && goes_back));
    }
    table.withdrawn_in = table.rolled_back || table.overtook ? table.changed_in : LastWithdrawal(old);
    if (draft.copy && !same) GuardCopiedTable(*draft.copy, table);
  }
}

}  // namespace sheaf
