// What a publish may do to the served tables without a flag, and whether it delivered what it declared. Pure
// functions, so a dry run and every kind of writer get the same answers.
#pragma once

#include <cstddef>
#include <string>

#include "control/term.h"
#include "protocol/draft_messages.h"

namespace sheaf {

// Refuses, before a row is sent: a table that changes shape, loses its IDs or most of its rows, a delta with
// no IDs or for rows that were rolled back, and a new table that looks like a served one renamed. A new table
// must have the IDs that it had in the `predecessor`, and all must pass CheckFiles.
Status CheckIntent(const Catalog& catalog, const BeginDraft& request, std::string_view predecessor = {});

// What the checks below need to remember of the request.
DraftTerms TermsOf(const BeginDraft& request);

// For a request with an open draft's key, whose files and flags may differ from the first try's. The stricter
// terms hold.
Status JoinDraft(const Term& term, const BeginDraft& request, DraftRecord& draft);

// For a diff: makes a patch of each replacement whose table is served with the same shape.
void PatchWherePossible(const Catalog& catalog, DraftRecord& draft);
// Fails if a diff patched the table, and `digest` is not that of its whole input.
Status CheckWhole(const DraftRecord& draft, const std::string& table, const Digest& digest);

// Refuses an encoded BeginDraft whose sender would call the answer malformed, and leave its draft open.
Status CheckSenderReadsModel(const Catalog& catalog, ByteSpan begin_draft, const ModelScope& scope);

// Once a key has been cancelled, it alone does not tell the rerun's writers from the cancelled job's.
Status CheckWriterNamesAttempt(const Catalog& catalog, const GetDraft& request);

// Records a finished part in the draft, unless it numbered rows that must have IDs. An attempt that is
// already there stays if it was opened later or is being committed, and then other rows are kConflict. A part
// is `contested` if another attempt may be under way.
Status AcceptPart(const Catalog& catalog, const FinishPart& request, bool contested, DraftRecord& draft);
// For a commit: takes from the parts whether each table has IDs. Fails if they disagree.
Status SettleIdOrigins(DraftRecord& draft);
// The most that one part of the draft adds to the catalog.
size_t PartBytes(const DraftRecord& draft);

// Whether the table is a delta with a declared count, which the size of the new table says nothing of.
bool CountsPatchedRows(const DraftRecord& draft, const std::string& name);
// Fails if the draft declared another count than the different IDs `written`.
Status CheckDeclaredRows(const DraftRecord& draft, const std::string& name, uint64_t written);

// Checks a table that the draft writes, once the nodes have counted its `rows`, against the declared count
// and against `before`, the served table, if there is one.
Status CheckRowCount(const DraftRecord& draft, const DraftTable& table, const TableEntry* before,
                     uint64_t rows);

}  // namespace sheaf
