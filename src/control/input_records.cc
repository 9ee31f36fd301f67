#include "control/input_records.h"

#include <algorithm>
#include <ranges>

#include "control/predecessor.h"
#include "control/reruns.h"

namespace sheaf {
namespace {

constexpr size_t kRememberedDeltas = 4;  // Every version's record of every table has them.
constexpr std::string_view kMayHaveLostFiles =
    ", and nothing shows that none is lost: if that is meant, pass --allow-shrink";

std::optional<EarlierTable> FindIn(const VersionRecord* version, std::string_view name) {
  const auto position = version == nullptr ? std::nullopt : version->manifest.FindTable(name);
  if (!position) return std::nullopt;
  return EarlierTable{version->manifest.tables[*position], version->tables[*position]};
}

// 0 once every version with the table has retired.
int64_t MadeBeforeDrop(const Catalog& catalog, std::string_view model, std::string_view name) {
  for (const VersionRecord& version : catalog.versions | std::views::reverse) {
    if (version.manifest.model != model) continue;
    if (const std::optional<EarlierTable> dropped = FindIn(&version, name))
      return dropped->record.input.made_ns;
  }
  return 0;
}

std::string_view Describe(ListReach reach) {
  if (reach == ListReach::kSavesSeal) return "a seal of the whole save";
  return reach == ListReach::kTablesSeal ? "a seal of the whole table" : "one list of the whole table";
}

Status CheckList(const TableChange& change, const SourceFiles& files, const EarlierTable& earlier) {
  const bool is_delta = change.change == ChangeKind::kPatch;
  const InputRecord& had = earlier.record.input;
  if (files.allow_unlisted || !(is_delta ? had.delta_listed : had.whole_listed).value_or(false)) return {};
  const ListReach needed = (is_delta ? had.delta_reach : had.whole_reach).value_or(ListReach::kParts);
  if (files.listed && files.reach.value_or(needed) >= needed) return {};
  return Error(Code::kInvalidArgument, is_delta ? "the last delta for table " : "table ", change.name,
               earlier.where, " came with a list of checksums, but ",
               files.listed ? Cat("that was ", Describe(needed), ", which its new files lack")
                            : "no list has all of its new files",
               ", so their writer may not have finished: if it no longer writes one, pass --skip SHA256SUMS");
}

// A delta is left over if a later save has ended without writing it, and harmful if the table has changed
// since it was made. A seal shows both. For a marker, only the record of what was sent does.
Status CheckIsNoLeftover(const SourceFiles& files, const EarlierTable& served) {
  if (!files.delta || !served.where.empty()) return {};
  const InputRecord& had = served.record.input;
  const auto sent = std::ranges::find(had.deltas, files.delta->files, &DeltaStamp::files);
  const auto is_overtaken = [&](const SaveSpan& span) {
    return span.first_written < std::min(span.seal, had.made_ns);
  };
  // The very save may be replayed, and sending the last one again changes nothing.
  if (sent == had.deltas.end() ? std::ranges::none_of(files.saves, is_overtaken)
                               : sent->save == files.delta->save || sent + 1 == had.deltas.end())
    return {};
  return Error(Code::kConflict, "the delta's files for table ", served.entry.name,
               " are of an earlier save than their folder's last, and version ", served.record.changed_in,
               " has changed the table since, so they may be left over in a reused folder: to apply them "
               "all the same, give --skip '*:time'");
}

bool HasTable(const Part& part, const std::vector<uint16_t>& listed, size_t position) {
  if (!listed.empty()) return std::ranges::count(listed, position) > 0;
  return position < part.ids.size() && part.ids[position] != IdOrigin::kUnknown;
}

// A delta's tables are one unit.
Status CheckIsNotOlder(const DraftRecord& draft, uint32_t older, uint32_t newer) {
  const Part& old_part = draft.parts.at(older);
  const Part& new_part = draft.parts.at(newer);
  for (const auto& [old_span, old_tables] : old_part.saves) {
    for (const auto& [new_span, new_tables] : new_part.saves) {
      if (old_span.first_seal != new_span.first_seal || old_span.first_written >= new_span.last_changed)
        continue;
      for (size_t position = 0; position < draft.tables.size(); ++position) {
        const DraftTable& table = draft.tables[position];
        if (!HasTable(old_part, old_tables, position) ||
            (table.change != ChangeKind::kPatch && !HasTable(new_part, new_tables, position)))
          continue;
        return Error(Code::kInvalidArgument, "part ", older, " has files of table ", table.entry.name,
                     " that were in the folder's previous seal, and part ", newer,
                     " was written after that, so they may be of two saves. If the folder is whole, seal it "
                     "with --as-is, or give --skip '*:time', and begin again");
      }
    }
  }
  return {};
}

std::vector<DeltaStamp> DeltasAfter(std::vector<DeltaStamp> sent, const std::vector<DeltaStamp>& news) {
  if (sent.empty()) return news;
  const DeltaStamp last = news.empty() ? DeltaStamp() : news.back();
  std::erase_if(sent,
                [&](const DeltaStamp& each) { return each.files == last.files || each == DeltaStamp(); });
  if (!news.empty() && sent.size() >= kRememberedDeltas) sent.erase(sent.begin());
  sent.push_back(last);
  return sent;
}

// Whether the table must keep all its rows, since it may have lost files.
bool LosesFiles(const BeginDraft& request, const TableChange& change, const EarlierTable& earlier) {
  return change.files && change.change == ChangeKind::kReplace && !request.allow_shrink &&
         !change.files->complete && change.files->count < earlier.record.input.files.value_or(0);
}

Status CheckCount(const TableChange& change, const SourceFiles& files, const EarlierTable& earlier) {
  const uint64_t rows = change.upserts.value_or(0);
  if (rows >= earlier.entry.rows) return {};
  return Error(Code::kInvalidArgument, "table ", change.name, earlier.where, " came in ",
               earlier.record.input.files.value_or(0), " files and has ", earlier.entry.rows,
               " rows, but would shrink to ", rows, " rows from ", files.count,
               files.count == 1 ? " file" : " files", kMayHaveLostFiles);
}

void KeepHabitsOfWholes(TableRecord& restored, const TableRecord& withdrawn) {
  if (withdrawn.ids == IdOrigin::kGiven) restored.ids = IdOrigin::kGiven;
  restored.input.whole_listed = std::max(restored.input.whole_listed, withdrawn.input.whole_listed);
  restored.input.whole_reach = std::max(restored.input.whole_reach, withdrawn.input.whole_reach);
}

void KeepHabitsOfDeltas(TableRecord& restored, const TableRecord& withdrawn) {
  restored.input.delta_listed = std::max(restored.input.delta_listed, withdrawn.input.delta_listed);
  restored.input.delta_reach = std::max(restored.input.delta_reach, withdrawn.input.delta_reach);
  // Taking a delta back is a change that comes after it.
  if (withdrawn.input.made_ns > restored.input.made_ns) restored.input.made_ns = withdrawn.input.made_ns + 1;
}

}  // namespace

std::optional<EarlierTable> FindEarlierTable(const Catalog& catalog, std::string_view model,
                                             std::string_view predecessor, std::string_view name) {
  if (std::optional<EarlierTable> served = FindIn(catalog.Current(model), name)) return served;
  for (const VersionRecord& version : catalog.versions | std::views::reverse) {
    if (version.manifest.model != model || !version.manifest.held) continue;
    std::optional<EarlierTable> held = FindIn(&version, name);
    if (!held) continue;
    held->where = Cat(" in the held version ", version.manifest.number);
    return held;
  }
  std::optional<EarlierTable> inherited = FindIn(VersionToInherit(catalog, predecessor), name);
  if (!inherited) return std::nullopt;
  inherited->where = Cat(" in the predecessor, ", predecessor, ",");
  return inherited;
}

Status CheckFiles(const Catalog& catalog, const BeginDraft& request, std::string_view predecessor) {
  for (const TableChange& change : request.tables) {
    const std::optional<EarlierTable> earlier =
        FindEarlierTable(catalog, request.model, predecessor, change.name);
    if (!change.files || !earlier) continue;
    SHEAF_TRY(CheckList(change, *change.files, *earlier));
    SHEAF_TRY(CheckIsNoLeftover(*change.files, *earlier));
    if (LosesFiles(request, change, *earlier)) SHEAF_TRY(CheckCount(change, *change.files, *earlier));
  }
  return {};
}

Status AcceptFilesOfPart(const Catalog& catalog, const FinishPart& request, DraftRecord& draft) {
  Part& part = draft.parts.at(request.number);
  if (part.upload != request.part.upload || draft.commit_requested || draft.state != DraftState::kWriting)
    return {};
  part.saves.clear();
  // Its rows would not show which tables it has files of.
  const bool has_empty_table = std::ranges::any_of(request.files, [&](const auto& each) {
    const DraftTable* table = draft.FindTable(each.first);
    return table != nullptr && !HasTable(part, {}, table - draft.tables.data());
  });
  for (const auto& [name, files] : request.files) {
    const DraftTable* table = draft.FindTable(name);
    if (table == nullptr) continue;
    if (const std::optional<EarlierTable> served = FindIn(catalog.Current(draft.model), name))
      SHEAF_TRY(CheckIsNoLeftover(files, *served));
    // With no seal, the first part's files stand for the whole delta's.
    if (request.number == 0 && files.delta && files.saves.empty()) {
      draft.terms.inputs.resize(draft.tables.size());
      draft.terms.inputs[table - draft.tables.data()].deltas = {*files.delta};
    }
    for (const SaveSpan& span : files.saves) {
      std::vector<uint16_t>& tables = part.saves[span];
      if (span.is_reused || has_empty_table) tables.push_back(table - draft.tables.data());
    }
  }
  for (const uint32_t other : std::views::keys(draft.parts)) {
    SHEAF_TRY(CheckIsNotOlder(draft, request.number, other));
    SHEAF_TRY(CheckIsNotOlder(draft, other, request.number));
  }
  return {};
}

void RecordFiles(const Term& term, const BeginDraft& request, DraftRecord& draft) {
  for (const TableChange& change : request.tables) {
    const std::optional<EarlierTable> earlier =
        FindEarlierTable(term.catalog, request.model, draft.terms.predecessor, change.name);
    if (earlier && LosesFiles(request, change, *earlier))
      draft.terms.fewest_rows[change.name] = earlier->entry.rows;
    // The served table's own record may still change before the commit.
    InputRecord record = earlier && !earlier->where.empty() ? earlier->record.input : InputRecord();
    if (!earlier || !earlier->where.empty())
      record.made_ns = std::max(record.made_ns, MadeBeforeDrop(term.catalog, request.model, change.name));
    record.deltas = DeltasAfter(record.deltas, {});
    if (change.files && change.change == ChangeKind::kPatch) {
      if (change.files->delta) record.deltas = {*change.files->delta};
      record.delta_listed = change.files->listed;
      record.delta_reach = change.files->reach;
    } else if (change.files) {
      record.files = change.files->count;
      record.whole_listed = change.files->listed;
      record.whole_reach = change.files->reach;
    }
    if (record == InputRecord()) continue;
    draft.terms.inputs.resize(draft.tables.size());
    draft.terms.inputs[draft.FindTable(change.name) - draft.tables.data()] = record;
  }
}

InputRecord RecordAfter(const DraftRecord& draft, const DraftTable& table, const InputRecord& before) {
  const auto position = static_cast<size_t>(&table - draft.tables.data());
  const InputRecord news =
      position < draft.terms.inputs.size() ? draft.terms.inputs[position] : InputRecord();
  // Each change comes after the last, also a predecessor's, even if it goes back to an old save or shares a
  // seal.
  const int64_t last_ns = std::max(before.made_ns, news.made_ns);
  int64_t made_ns = last_ns == 0 ? 0 : last_ns + 1;
  for (const Part& part : std::views::values(draft.parts)) made_ns = std::max(made_ns, part.made_ns);
  return {.files = news.files ? news.files : before.files,
          .whole_listed = news.whole_listed.has_value() ? news.whole_listed : before.whole_listed,
          .delta_listed = news.delta_listed.has_value() ? news.delta_listed : before.delta_listed,
          .whole_reach = news.whole_reach ? news.whole_reach : before.whole_reach,
          .delta_reach = news.delta_reach ? news.delta_reach : before.delta_reach,
          .deltas = DeltasAfter(before.deltas, news.deltas),
          .made_ns = made_ns,
          .patched_ns = PatchedNsAfter(draft, table, before.patched_ns)};
}

Status CheckRowsOfFewerFiles(const DraftRecord& draft, const std::string& table, uint64_t rows) {
  const auto fewest = draft.terms.fewest_rows.find(table);
  if (fewest == draft.terms.fewest_rows.end() || rows >= fewest->second) return {};
  return Error(Code::kInvalidArgument, "table ", table,
               " comes in fewer files than before, and would shrink from ", fewest->second, " rows to ", rows,
               " different ones", kMayHaveLostFiles);
}

Status CheckNotEmptied(const Catalog& catalog, const DraftRecord& draft, const std::string& table,
                       uint64_t rows) {
  if (rows > 0 || draft.allow_shrink) return {};
  const std::optional<EarlierTable> earlier =
      FindEarlierTable(catalog, draft.model, draft.terms.predecessor, table);
  if (!earlier || earlier->entry.rows == 0) return {};
  return Error(Code::kInvalidArgument, "table ", table, earlier->where, " has ", earlier->entry.rows,
               " rows, but would have none: if that is meant, pass --allow-shrink");
}

void KeepHabits(TableRecord& restored, const TableRecord& withdrawn, std::optional<uint64_t> since) {
  if (withdrawn.replaced_in > since) KeepHabitsOfWholes(restored, withdrawn);
  if (withdrawn.changed_in > since) KeepHabitsOfDeltas(restored, withdrawn);
}

}  // namespace sheaf
