#include "control/input_records.h"

#include <ranges>

#include "control/levels.h"
#include "control/predecessor.h"

namespace sheaf {
namespace {

std::optional<EarlierTable> FindIn(const VersionRecord* version, std::string_view name) {
  const auto position = version == nullptr ? std::nullopt : version->manifest.FindTable(name);
  if (!position) return std::nullopt;
  return EarlierTable{version->manifest.tables[*position], version->tables[*position]};
}

std::optional<EarlierTable> FindEarlierTable(const Catalog& catalog, const BeginDraft& request,
                                             std::string_view predecessor, const TableChange& change) {
  return FindEarlierTable(catalog, request.model, predecessor, change.name,
                          change.shape.value_or(TableShape()));
}

Status CheckList(const TableChange& change, const SourceFiles& files, const EarlierTable& earlier) {
  const bool is_delta = change.change == ChangeKind::kPatch;
  const InputRecord& had = earlier.record.input;
  if (files.listed || files.allow_unlisted ||
      !(is_delta ? had.delta_listed : had.whole_listed).value_or(false))
    return {};
  return Error(
      Code::kInvalidArgument, is_delta ? "the last delta for table " : "table ", change.name, earlier.where,
      " came with a list of checksums, but no list has all of its new files, so their writer may not "
      "have finished: if it no longer writes one, pass --skip SHA256SUMS");
}

Status CheckCount(const TableChange& change, const SourceFiles& files, const EarlierTable& earlier) {
  const uint32_t had = earlier.record.input.files.value_or(0);
  const uint64_t rows = change.upserts.value_or(0);
  if (files.complete || files.count >= had || rows >= earlier.entry.rows) return {};
  return Error(Code::kInvalidArgument, "table ", change.name, earlier.where, " came in ", had,
               " files and has ", earlier.entry.rows, " rows, but would shrink to ", rows, " rows from ",
               files.count, files.count == 1 ? " file" : " files",
               ", and nothing shows that none is lost: if that is meant, pass --allow-shrink");
}

}  // namespace

std::optional<EarlierTable> FindEarlierTable(const Catalog& catalog, std::string_view model,
                                             std::string_view predecessor, std::string_view name,
                                             TableShape shape) {
  if (std::optional<EarlierTable> served = FindIn(catalog.Current(model), name)) return served;
  for (const VersionRecord& version : catalog.versions | std::views::reverse) {
    if (version.manifest.model != model || !version.manifest.held) continue;
    std::optional<EarlierTable> held = FindIn(&version, name);
    if (!held || held->entry.shape != shape) continue;
    held->where = Cat(" in the held version ", version.manifest.number);
    return held;
  }
  std::optional<EarlierTable> inherited = FindIn(VersionToInherit(catalog, predecessor), name);
  if (!inherited || inherited->entry.shape != shape) return std::nullopt;
  inherited->where = Cat(" in the predecessor, ", predecessor, ",");
  return inherited;
}

Status CheckFiles(const Catalog& catalog, const BeginDraft& request, std::string_view predecessor) {
  for (const TableChange& change : request.tables) {
    const std::optional<EarlierTable> earlier = FindEarlierTable(catalog, request, predecessor, change);
    if (!change.files || !earlier) continue;
    SHEAF_TRY(CheckList(change, *change.files, *earlier));
    if (change.change == ChangeKind::kReplace && !request.allow_shrink)
      SHEAF_TRY(CheckCount(change, *change.files, *earlier));
  }
  return {};
}

void RecordFiles(const Term& term, const BeginDraft& request, DraftRecord& draft) {
  if (!CheckUpgraded(term, "a record of input").ok()) return;
  for (const TableChange& change : request.tables) {
    const std::optional<EarlierTable> earlier =
        FindEarlierTable(term.catalog, request, draft.terms.predecessor, change);
    // The served table's own record may still change before the commit.
    InputRecord record = earlier && !earlier->where.empty() ? earlier->record.input : InputRecord();
    if (change.files && change.change == ChangeKind::kPatch) {
      record.delta_listed = change.files->listed;
    } else if (change.files) {
      record.files = change.files->count;
      record.whole_listed = change.files->listed;
    }
    if (record == InputRecord()) continue;
    draft.terms.inputs.resize(draft.tables.size());
    draft.terms.inputs[draft.FindTable(change.name) - draft.tables.data()] = record;
  }
}

InputRecord RecordAfter(const DraftRecord& draft, const DraftTable& table, const InputRecord& before) {
  const auto position = static_cast<size_t>(&table - draft.tables.data());
  if (position >= draft.terms.inputs.size()) return before;
  const InputRecord& news = draft.terms.inputs[position];
  return {.files = news.files ? news.files : before.files,
          .whole_listed = news.whole_listed.has_value() ? news.whole_listed : before.whole_listed,
          .delta_listed = news.delta_listed.has_value() ? news.delta_listed : before.delta_listed};
}

InputRecord RecordAfterRollback(InputRecord restored, const InputRecord& withdrawn) {
  if (withdrawn.whole_listed.value_or(false)) restored.whole_listed = true;
  if (withdrawn.delta_listed.value_or(false)) restored.delta_listed = true;
  return restored;
}

InputRecord RecordAfterPromotion(const InputRecord& promoted, uint64_t held, const TableRecord& withdrawn) {
  InputRecord since = withdrawn.input;
  if (withdrawn.replaced_in <= held) since.whole_listed.reset();
  if (withdrawn.changed_in <= held) since.delta_listed.reset();
  return RecordAfterRollback(promoted, since);
}

}  // namespace sheaf
