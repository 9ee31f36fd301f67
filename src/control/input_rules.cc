#include "control/input_rules.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "control/candidate.h"
#include "control/input_records.h"
#include "control/renamings.h"
#include "control/reruns.h"
#include "control/retry_keys.h"
#include "control/writers.h"
#include "protocol/catalog_changes.h"

namespace sheaf {
namespace {

std::string Describe(TableShape shape) { return Cat(shape.dim, " x ", ElementTypeName(shape.type)); }

std::optional<EarlierTable> FindServed(const Catalog& catalog, std::string_view model,
                                       std::string_view name) {
  std::optional<EarlierTable> earlier = FindEarlierTable(catalog, model, /*predecessor=*/{}, name);
  return earlier && earlier->where.empty() ? earlier : std::nullopt;
}

Status CheckRowLoss(const TableEntry& before, uint64_t rows_after) {
  if (rows_after >= before.rows - before.rows / 2) return {};
  return Error(Code::kInvalidArgument, "table ", before.name, " would shrink from ", before.rows, " rows to ",
               rows_after, ": if that is meant, pass --allow-shrink");
}

// For rows that came without IDs.
Status CheckNumbering(const EarlierTable& served, ChangeKind change, bool allowed) {
  const std::string& name = served.entry.name;
  if (change == ChangeKind::kPatch) {
    return Error(Code::kInvalidArgument, "the delta for table ", name,
                 " has no IDs, so nothing says which rows it changes");
  }
  if (allowed || served.record.ids == IdOrigin::kNumbered || served.entry.rows == 0) return {};
  return Error(
      Code::kInvalidArgument, "table ", name, served.where,
      served.record.ids == IdOrigin::kGiven ? " has IDs" : " may have IDs (an earlier release published it)",
      ", but its new rows have none and would be numbered from 0: if that is meant, pass "
      "--allow-numbering");
}

// A new model may change a table's shape, but these changes are what a forgotten or wrong --dtype makes.
Status CheckStaysPacked(const EarlierTable& earlier, TableShape shape) {
  const TableShape had = earlier.entry.shape;
  const bool is_repacked = IsRowwise(shape.type) && shape != had && shape.row_bytes() == had.row_bytes();
  if (!IsRowwise(had.type) || (shape.type != ElementType::kUint8 && !is_repacked)) return {};
  return Error(Code::kInvalidArgument, "table ", earlier.entry.name, earlier.where, " is ", Describe(had),
               ", but its new rows would be read as ", Describe(shape),
               ": declare them with --dtype or, if that is meant, pass --allow-reshape");
}

Status CheckServedTable(const Catalog& catalog, const BeginDraft& request, const TableChange& change,
                        const EarlierTable& served) {
  const TableShape shape = change.shape.value_or(served.entry.shape);
  if (change.change == ChangeKind::kPatch) {
    if (shape != served.entry.shape) {
      return Error(Code::kInvalidArgument, "the delta's shape, ", Describe(shape), ", differs from table ",
                   change.name, "'s, ", Describe(served.entry.shape));
    }
    if (!request.base && served.record.rolled_back) {
      return Error(Code::kConflict, "version ", served.record.changed_in, " rolled table ", change.name,
                   " back, and this delta may be for the rows that were withdrawn: if it is for the served "
                   "ones, pass --base ",
                   catalog.CurrentNumber(request.model));
    }
    if (!request.base && served.record.changed_in < catalog.resumed_at) {
      return Error(
          Code::kConflict, "the cluster was restored after version ", served.record.changed_in,
          " changed table ", change.name,
          ", and this delta may be for rows that were lost: if it is for the served ones, pass --base ",
          catalog.CurrentNumber(request.model));
    }
    if (!request.base && served.record.overtook) {
      return Error(Code::kConflict, "version ", served.record.changed_in, " replaced table ", change.name,
                   " over changes that it did not have, and this delta may be for the rows that were "
                   "withdrawn: if it is for the served ones, pass --base ",
                   catalog.CurrentNumber(request.model));
    }
  } else {
    if (shape != served.entry.shape && !request.allow_reshape) {
      return Error(Code::kInvalidArgument, "table ", change.name, " would change its shape from ",
                   Describe(served.entry.shape), " to ", Describe(shape),
                   " under its readers: if that is meant, pass --allow-reshape");
    }
    if (change.upserts && !request.allow_shrink) SHEAF_TRY(CheckRowLoss(served.entry, *change.upserts));
  }
  return {};
}

std::vector<std::string_view> UntouchedTables(const Catalog& catalog, const BeginDraft& request) {
  std::vector<std::string_view> untouched;
  if (catalog.Current(request.model) == nullptr) return untouched;
  std::set<std::string_view> touched;
  for (const TableChange& change : request.tables) touched.insert(change.name);
  for (const TableEntry& table : catalog.Current(request.model)->manifest.tables) {
    if (!touched.contains(table.name)) untouched.push_back(table.name);
  }
  return untouched;
}

}  // namespace

Status CheckIntent(const Catalog& catalog, const BeginDraft& request, std::string_view predecessor) {
  const std::vector<std::string_view> untouched = UntouchedTables(catalog, request);
  std::vector<std::string_view> added;
  for (const TableChange& change : request.tables) {
    if (change.change == ChangeKind::kDrop) continue;
    if (request.parts == 0)
      return Error(Code::kInvalidArgument, "a draft that writes table ", change.name,
                   " needs at least one part");
    const std::optional<EarlierTable> earlier =
        FindEarlierTable(catalog, request.model, predecessor, change.name);
    if (earlier && earlier->where.empty()) {
      SHEAF_TRY(CheckServedTable(catalog, request, change, *earlier));
    } else if (!request.allow_similar_names) {
      added.push_back(change.name);
      if (change.numbered && change.files) SHEAF_TRY(CheckNoneIsNamedAfterTensor(change.name, untouched));
    }
    if (!earlier) continue;
    if (change.shape && !request.allow_reshape) SHEAF_TRY(CheckStaysPacked(*earlier, *change.shape));
    if (change.numbered && change.upserts != 0)
      SHEAF_TRY(CheckNumbering(*earlier, change.change, request.allow_numbering));
  }
  SHEAF_TRY(CheckFiles(catalog, request, predecessor));
  return added.empty() ? Status() : CheckNewNames(added, untouched);
}

DraftTerms TermsOf(const BeginDraft& request) {
  DraftTerms terms{.allow_numbering = request.allow_numbering, .is_export = request.is_export};
  for (const TableChange& change : request.tables) {
    if (change.exact && change.upserts) terms.declared_rows[change.name] = *change.upserts;
    terms.ids[change.name] = change.numbered ? IdOrigin::kNumbered : IdOrigin::kGiven;
  }
  return terms;
}

Status JoinDraft(const Term& term, const BeginDraft& request, DraftRecord& draft) {
  SHEAF_TRY(CheckIntent(term.catalog, request, draft.terms.predecessor));
  draft.allow_shrink &= request.allow_shrink;
  draft.retire_early &= request.retire_early;
  if (draft.min_copies != 3 && request.min_copies != 2) draft.min_copies = request.min_copies;
  draft.overtakes_deltas &= !request.diff;
  // A rerun may follow the job's next step, as after an abort. Several parts' writers may each have to begin,
  // so there only the job's own name shows that.
  if (request.attempt != draft.attempt && IsFreeDelta(term.catalog, draft)) {
    if (draft.part_count == 1) {
      draft.overtakes_deltas =
          WriterOf(term.caller, request) == draft.writer && IsWritersLatest(term.catalog, draft);
    } else if (draft.is_writer_named) {
      draft.overtakes_deltas =
          !MayHavePublishedAfter(term.catalog.Model(draft.model), draft.writer, draft.began_at);
    }
  }
  draft.terms.allow_numbering &= request.allow_numbering;
  draft.terms.declared_rows.merge(TermsOf(request).declared_rows);
  RecordFiles(term, request, draft);
  return {};
}

void PatchWherePossible(const Catalog& catalog, DraftRecord& draft) {
  for (DraftTable& table : draft.tables) {
    const std::optional<EarlierTable> served = FindServed(catalog, draft.model, table.entry.name);
    if (table.change != ChangeKind::kReplace || !served || served->entry.shape != table.entry.shape) continue;
    table.change = ChangeKind::kPatch;
    table.entry.rows = 0;  // Nobody knows yet how many have changed.
    draft.terms.wholes[table.entry.name] = {};
  }
}

Status CheckWhole(const DraftRecord& draft, const std::string& table, const Digest& digest) {
  const auto whole = draft.terms.wholes.find(table);
  if (whole == draft.terms.wholes.end() || whole->second == digest) return {};
  return Error(Code::kConflict, "the diff would not make table ", table,
               " equal to its input: their checksums differ. Did the input change while it was read?");
}

Status CheckSenderReadsModel(const Catalog& catalog, ByteSpan begin_draft, const ModelScope& scope) {
  // The row-wise types came with the field `like`, and no model has this name.
  static constexpr const char* kNotSent = "/";
  struct Probe : BeginDraft {
    Probe() { like = kNotSent; }
  };
  SHEAF_ASSIGN(const Probe request, Decode<Probe>(begin_draft));
  const VersionRecord* current = catalog.Current(request.model);
  const auto is_rowwise = [](const TableEntry& table) { return IsRowwise(table.shape.type); };
  if (request.like != kNotSent || current == nullptr || !scope.Covers(request.model) ||
      std::ranges::none_of(current->manifest.tables, is_rowwise))
    return {};
  return Error(Code::kPermissionDenied, "model ", request.model,
               " has a table with quantised rows, which this publisher's release does not know: upgrade it");
}

Status CheckWriterNamesAttempt(const Catalog& catalog, const GetDraft& request) {
  const DraftRef& ref = request.draft;
  const auto has_key = [&](const DraftRecord& draft) {
    return draft.key == ref.key && draft.model == ref.model;
  };
  if (!request.opens_part || !ref.id.empty() || !HasCancel(catalog, ref) ||
      std::ranges::none_of(catalog.drafts, has_key))
    return {};
  return Error(Code::kConflict, "an earlier draft with the key \"", ref.key,
               "\" was cancelled, and this writer may be one of its own: pass --attempt with what `sheaf "
               "draft begin` printed, "
               "or in a program call Begin or Join first");
}

Status AcceptPart(const Catalog& catalog, const FinishPart& request, bool contested, DraftRecord& draft) {
  const auto finished = draft.parts.find(request.number);
  const bool rewrites = finished != draft.parts.end();
  if (rewrites) {
    const Part& standing = finished->second;
    if (standing.upload == request.part.upload) return {};
    const bool differs = standing.input && standing.input != InputChecksum(request.sent);
    const bool is_final = draft.commit_requested || draft.state != DraftState::kWriting;
    if (differs && draft.is_rerun && !is_final) draft.disputed_part = request.number;
    if (is_final || request.part.opened < standing.opened) {
      if (!differs) return {};
      return Error(Code::kConflict, "another attempt at part ", request.number,
                   " counts instead of this one, and has other rows");
    }
  }
  for (const std::string& name : request.numbered) {
    const DraftTable* table = draft.FindTable(name);
    if (table == nullptr) return Error(Code::kUnknownTable, "the draft does not write table ", name);
    if (const auto earlier = FindEarlierTable(catalog, draft.model, draft.terms.predecessor, name))
      SHEAF_TRY(CheckNumbering(*earlier,
                               draft.terms.wholes.contains(name) ? ChangeKind::kReplace : table->change,
                               draft.terms.allow_numbering));
  }
  for (auto& [name, whole] : draft.terms.wholes) {
    const auto given = request.wholes.find(name);
    whole = given == request.wholes.end() ? Digest() : given->second;
  }

  Part part{.upload = request.part.upload,
            .upserts = request.part.upserts,
            .deletes = request.part.deletes,
            .opened = request.part.opened,
            .contested = contested || rewrites,
            .made_ns = request.part.made_ns,
            .saved_ns = request.part.saved_ns};
  if (draft.kind == DraftKind::kPublish) part.input = InputChecksum(request.sent);
  const auto note_origin = [&](const std::string& name, IdOrigin origin) {
    const DraftTable* table = draft.FindTable(name);
    if (table == nullptr) return;
    part.ids.resize(draft.tables.size());
    part.ids[table - draft.tables.data()] = origin;
  };
  for (const TableTally& tally : request.sent) note_origin(tally.table, IdOrigin::kGiven);
  for (const std::string& name : request.numbered) note_origin(name, IdOrigin::kNumbered);
  draft.terms.is_export |= request.is_export;
  if (!rewrites && part.saved_ns != 0) AddToSentTables(request, draft);
  draft.parts[request.number] = std::move(part);
  return {};
}

Status SettleIdOrigins(DraftRecord& draft) {
  for (size_t i = 0; i < draft.tables.size(); ++i) {
    std::map<IdOrigin, uint32_t> parts;
    for (const auto& [number, part] : draft.parts) {
      if (i < part.ids.size() && part.ids[i] != IdOrigin::kUnknown) parts.try_emplace(part.ids[i], number);
    }
    const std::string& name = draft.tables[i].entry.name;
    if (parts.size() > 1) {
      return Error(Code::kInvalidArgument, "part ", parts[IdOrigin::kNumbered], " has no IDs for table ",
                   name, ", though part ", parts[IdOrigin::kGiven], " has: write it again with its IDs");
    }
    if (!parts.empty()) draft.terms.ids[name] = parts.begin()->first;
  }
  return {};
}

size_t PartBytes(const DraftRecord& draft) {
  return sizeof(uint32_t) + Encode(Part{.input = 0}).size() + draft.tables.size();
}

bool CountsPatchedRows(const DraftRecord& draft, const std::string& name) {
  const DraftTable* table = draft.FindTable(name);
  return table != nullptr && table->change == ChangeKind::kPatch && !draft.terms.wholes.contains(name) &&
         draft.terms.declared_rows.contains(name);
}

Status CheckDeclaredRows(const DraftRecord& draft, const std::string& name, uint64_t written) {
  const auto declared = draft.terms.declared_rows.find(name);
  if (declared == draft.terms.declared_rows.end() || written == declared->second) return {};
  return Error(Code::kInvalidArgument, "the draft declared ", declared->second, " rows for table ", name,
               ", but its parts hold ", written, " different ones");
}

Status CheckRowCount(const DraftRecord& draft, const DraftTable& table, const TableEntry* before,
                     uint64_t rows) {
  if (!CountsPatchedRows(draft, table.entry.name))
    SHEAF_TRY(CheckDeclaredRows(draft, table.entry.name, rows));
  SHEAF_TRY(CheckRowsOfFewerFiles(draft, table.entry.name, rows));
  return before == nullptr || draft.allow_shrink ? Status() : CheckRowLoss(*before, rows);
}

}  // namespace sheaf
