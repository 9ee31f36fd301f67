#include "writer/dry_run.h"

#include "base/status.h"

namespace sheaf {
namespace {

std::string_view ActionName(ChangeKind change, bool exists) {
  if (change == ChangeKind::kDrop) return "drop";
  if (change == ChangeKind::kPatch) return "patch";
  return exists ? "replace" : "add";
}

}  // namespace

Result<DryRun> TryWithoutPublishing(ControlLink& link, BeginDraft request) {
  request.dry_run = true;
  SHEAF_ASSIGN(const DraftStatus planned, link.Begin(request));
  if (const Result<DraftStatus> earlier = link.control().Get({.key = request.key});
      earlier.ok() && earlier->number > 0) {
    return Error(Code::kConflict, "the key ", request.key, " already made version ", earlier->number,
                 ", so this would publish nothing");
  }
  SHEAF_TRY(planned.error);
  const Manifest current = planned.current.value_or(Manifest());
  DryRun result{.current_version = current.number, .plan = planned.plan};
  for (const TableChange& change : request.tables) {
    const std::optional<uint32_t> position = current.FindTable(change.name);
    const TableEntry before = position ? current.tables[*position] : TableEntry();
    result.changes.push_back({.table = change.name,
                              .action = ActionName(change.change, position.has_value()),
                              .shape = change.shape.value_or(before.shape),
                              .shape_now = before.shape,
                              .rows_now = before.rows,
                              .writes = change.upserts.value_or(0),
                              .deletes = change.deletes});
  }
  return result;
}

}  // namespace sheaf
