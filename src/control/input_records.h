// A table's input may not lose what it had. A folder that lacks its last parts, or whose trainer died before
// its list of checksums, looks sound by itself: only the publish before it shows the loss
// (journal/input-records.md).
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "control/term.h"
#include "protocol/draft_messages.h"

namespace sheaf {

// The table that a publish is held to.
struct EarlierTable {
  const TableEntry& entry;
  const TableRecord& record;
  std::string where;  // for messages: empty for a served table, or as " in the predecessor, NAME,"
};

// The model's served table of that name, or else its newest held one, or else the predecessor's.
std::optional<EarlierTable> FindEarlierTable(const Catalog& catalog, std::string_view model,
                                             std::string_view predecessor, std::string_view name);

// Refuses files that lack the earlier table's list, a whole table with both fewer files and fewer rows if
// nothing shows that none is missing, and a delta's files that are of an earlier save and would undo a
// later change.
Status CheckFiles(const Catalog& catalog, const BeginDraft& request, std::string_view predecessor);

// After AcceptPart. Fails, and the draft must then end, if the part is such a delta, or if the seals of a
// folder that it shares with another show that they are of two saves. Only here is it known which files
// belong together.
Status AcceptFilesOfPart(const Catalog& catalog, const FinishPart& request, DraftRecord& draft);

// Notes in the draft's terms what its files have, and what its new tables inherit, once the cluster is
// upgraded.
void RecordFiles(const Term& term, const BeginDraft& request, DraftRecord& draft);

// The record of `table`, which is one of the draft's, once that is published.
InputRecord RecordAfter(const DraftRecord& draft, const DraftTable& table, const InputRecord& before);

// The rule on fewer files again, once the nodes have counted the different IDs, which parts may repeat.
Status CheckRowsOfFewerFiles(const DraftRecord& draft, const std::string& table, uint64_t rows);

// A new model's table may be much smaller than the earlier one, but with no rows it was hardly written.
Status CheckNotEmptied(const Catalog& catalog, const DraftRecord& draft, const std::string& table,
                       uint64_t rows);

// A rollback takes back the rows, but not the trainer's habit of writing IDs and a list. Nor does a
// promotion, for what was published `since` its version was held.
void KeepHabits(TableRecord& restored, const TableRecord& withdrawn,
                std::optional<uint64_t> since = std::nullopt);

}  // namespace sheaf
