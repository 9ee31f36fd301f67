#include "writer/part_upload.h"

#include <algorithm>

#include "input/export_format.h"
#include "input/version_folder.h"
#include "writer/retry.h"

namespace sheaf {
namespace {

// The controller's news of who is down may be stale, so a shard that seems to have nobody gets every holder.
std::vector<std::vector<NodeInfo>> ChooseHolders(const DraftStatus& draft) {
  std::vector<std::vector<NodeInfo>> holders;
  for (const std::vector<DraftTarget>& targets : draft.targets) {
    const bool any_live = std::ranges::any_of(targets, &DraftTarget::live);
    std::vector<NodeInfo>& chosen = holders.emplace_back();
    for (const DraftTarget& target : targets) {
      if (target.live || !any_live) chosen.push_back(target.node);
    }
  }
  return holders;
}

Status CheckWritable(const DraftStatus& draft, uint32_t part) {
  if (draft.phase == DraftPhase::kAborted) return draft.error;
  if (IsCommitted(draft.phase)) {
    return Error(Code::kConflict, "draft \"", draft.key,
                 "\" is already committed or cancelled, and takes no more rows");
  }
  if (draft.phase != DraftPhase::kOpen) {
    return Error(Code::kUnavailable, "draft \"", draft.key, "\" is not open yet: ", draft.detail);
  }
  if (part >= draft.part_count) {
    return Error(Code::kInvalidArgument, "draft \"", draft.key, "\" has ", draft.part_count,
                 " parts, counted from 0, and so no part ", part);
  }
  SHEAF_TRY(ValidatePlan(draft.plan));
  if (draft.targets.size() != draft.plan.shards ||
      std::ranges::any_of(draft.targets, &std::vector<DraftTarget>::empty)) {
    return Error(Code::kUnavailable, "some shard of draft \"", draft.key, "\" has no node");
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<PartUpload>> PartUpload::Open(std::shared_ptr<ControlLink> link, DraftStatus draft,
                                                     uint32_t part, const std::shared_ptr<SenderPool>& pool) {
  SHEAF_TRY(CheckWritable(draft, part));
  SHEAF_ASSIGN(Senders senders, pool->Take(link->cluster().credentials, draft));
  return std::make_unique<PartUpload>(std::move(link), std::move(senders), std::move(draft), part, pool);
}

PartUpload::PartUpload(std::shared_ptr<ControlLink> link, Senders senders, DraftStatus draft, uint32_t part,
                       const std::shared_ptr<SenderPool>& pool)
    : link_(std::move(link)),
      draft_(std::move(draft)),
      number_(part),
      part_{.upload = Uid::New(), .opened = draft_.ticket},
      security_(senders.security) {
  keeper_.emplace(security_, link_->cluster().controllers, draft_);
  uploader_.emplace(
      std::move(senders), pool, draft_.id, number_, part_, ChooseHolders(draft_),
      UploadPolicy::ForPart(draft_.part_count, link_->options().patience), [this] { return Poll(); },
      std::bind_front(&DraftKeeper::Locate, &*keeper_));
  sorter_.emplace(draft_.plan, [this](uint32_t shard, std::vector<RecordBatch> batches) {
    return uploader_->Send(shard, std::move(batches));
  });
}

Result<TableShape> PartUpload::ShapeOf(std::string_view table) const {
  SHEAF_ASSIGN(const DraftTable* found, FindTable(table));
  return found->entry.shape;
}

Status PartUpload::Write(std::string_view table, std::span<const uint64_t> ids,
                         std::span<const std::byte> rows) {
  SHEAF_TRY(state_);
  SHEAF_ASSIGN(const DraftTable* found, FindTable(table));
  const TableShape shape = found->entry.shape;
  if (rows.size() != ids.size() * shape.row_bytes()) {
    return Error(Code::kInvalidArgument, ids.size(), " rows of table ", table, " (", ShapeText(shape),
                 ") take ", ids.size() * shape.row_bytes(), " bytes, not ", rows.size());
  }
  part_.upserts += ids.size();
  return Latch(sorter_->Upsert(found->entry, ids, rows));
}

Status PartUpload::Delete(std::string_view table, std::span<const uint64_t> ids) {
  SHEAF_TRY(state_);
  SHEAF_ASSIGN(const DraftTable* found, FindPatchedTable(table));
  part_.deletes += ids.size();
  return Latch(sorter_->Delete(found->entry, ids));
}

Status PartUpload::WriteFolder(const std::string& path, const FolderOptions& options) {
  FolderOptions as_drafted = options;
  as_drafted.delta = std::ranges::any_of(
      draft_.tables, [](const DraftTable& table) { return table.change == ChangeKind::kPatch; });
  SHEAF_ASSIGN(const Input input,
               ScanVersionFolder(path, as_drafted, link_->options().interrupted, Extent::kPart));
  SHEAF_TRY(link_->Admit(input));
  if (input.erasures && !draft_.brings_erasures) {
    return Error(Code::kInvalidArgument, path,
                 " has erased IDs, which a part cannot bring: begin the draft with --erased ",
                 std::filesystem::path(path) / kExportErasures);
  }
  SHEAF_TRY(WriteInput(input));
  for (const InputTable& table : input.tables) {
    if (table.files) files_.emplace_back(table.name, *table.files);
  }
  return {};
}

Status PartUpload::WriteInput(const Input& input) {
  SHEAF_TRY(state_);
  const auto is_diff = [&](const InputTable& table) {
    return !input.delta && FindPatchedTable(table.name).ok();
  };
  Progress progress;
  for (const InputTable& table : input.tables) {
    SHEAF_TRY(CheckFits(table));
    progress.total += table.rows + table.deletes;
  }
  is_export_ |= input.is_export;
  NoteWhenMade(input);
  uint64_t halves = 0;  // A diff reads each row twice.
  const auto advance = [&](size_t records, size_t halves_each = 2) {
    progress.done = (halves += records * halves_each) / 2;
    link_->Report(progress);
    return Poll();
  };
  for (const InputTable& table : input.tables) {
    if (table.numbered && table.rows > 0) numbered_.insert(table.name);
    if (is_diff(table)) {
      SHEAF_TRY(Latch(WriteDiff(table, [&](uint64_t rows) { return advance(rows, 1); })));
      continue;
    }
    SHEAF_TRY(Latch(table.VisitRows([&](std::string_view, std::span<const uint64_t> ids, ByteSpan rows) {
      SHEAF_TRY(Write(table.name, ids, rows));
      return advance(ids.size());
    })));
    SHEAF_TRY(Latch(table.VisitDeletes([&](std::string_view, std::span<const uint64_t> ids) {
      SHEAF_TRY(Delete(table.name, ids));
      return advance(ids.size());
    })));
  }
  scanner_.reset();
  return Latch(input.watch.Check());
}

// Sealed rows date from their first seal, since a queue of saves may be sent much later. A table with
// no rows and no seal leaves the date to the others.
void PartUpload::NoteWhenMade(const Input& input) {
  for (const InputTable& table : input.tables) {
    int64_t made_ns = table.rows > 0 ? began_ns_ : 0;
    if (table.files && table.files->made_ns != 0) made_ns = table.files->made_ns;
    part_.made_ns = std::max(part_.made_ns, made_ns);
    if (table.files) part_.saved_ns = std::max(part_.saved_ns, table.files->saved_ns);
  }
}

Status PartUpload::WriteDiff(const InputTable& table, const std::function<Status(uint64_t)>& advance) {
  if (!scanner_) {
    scanner_.emplace(security_, TableScanner::Options{.locate = [this] { return LocateBase(); },
                                                      .patience = link_->options().patience,
                                                      .poll = [this] { return Poll(); }});
  }
  const DiffEnds ends{.scan_served =
                          [&](const auto& visit) {
                            return scanner_->Scan(table.name, TableScanner::Content::kChecksums, visit);
                          },
                      .write = [&](auto, auto ids, auto rows) { return Write(table.name, ids, rows); },
                      .remove = [&](auto, auto ids) { return Delete(table.name, ids); },
                      .advance = advance};
  SHEAF_ASSIGN(const TableDiff diff, DiffTable(table, ends));
  diffs_[table.name] = diff;
  link_->Notice(Cat("table '", table.name, "': ", diff.written, " of ", diff.distinct.rows,
                    " rows are new or changed, and ", diff.removed, " are deleted"));
  return {};
}

// The draft fails if its tables change, so the current version has the rows of its base.
Result<HeldVersion> PartUpload::LocateBase() {
  SHEAF_ASSIGN(DraftStatus now, link_->control().Get({.id = draft_.id, .key = draft_.key}));
  SHEAF_TRY(CheckWritable(now, number_));
  return HeldVersion{std::move(now.current).value_or(Manifest()), ChooseHolders(now)};
}

Status PartUpload::Finish() {
  if (finished_) return {};
  SHEAF_TRY(state_);
  SHEAF_TRY(Latch(sorter_->Flush()));
  SHEAF_TRY(Latch(uploader_->Finish()));
  SHEAF_TRY(Latch(Poll()));
  TallySent();
  // An empty part leaves the date to the others.
  if (part_.made_ns == 0 && (part_.upserts + part_.deletes > 0 || draft_.part_count == 1))
    part_.made_ns = began_ns_;
  FinishPart request{.draft = {.id = draft_.id, .key = draft_.key},
                     .number = number_,
                     .part = part_,
                     .sent = sent_,
                     .numbered = {numbered_.begin(), numbered_.end()},
                     .is_export = is_export_,
                     .files = files_};
  for (const auto& [name, diff] : diffs_) request.wholes[name] = diff.distinct;
  SHEAF_TRY(Latch(link_->control().Finish(request).status()));
  finished_ = true;
  (void)Latch(Error(Code::kInvalidArgument, "part ", number_, " is already finished"));
  return {};
}

Result<const DraftTable*> PartUpload::FindTable(std::string_view name) const {
  const auto found =
      std::ranges::lower_bound(draft_.tables, name, std::less<>(),
                               [](const DraftTable& table) -> std::string_view { return table.entry.name; });
  if (found == draft_.tables.end() || found->entry.name != name || found->change == ChangeKind::kDrop) {
    return Error(Code::kUnknownTable, "draft \"", draft_.key, "\" neither replaces nor patches a table ",
                 name);
  }
  return &*found;
}

Result<const DraftTable*> PartUpload::FindPatchedTable(std::string_view name) const {
  SHEAF_ASSIGN(const DraftTable* found, FindTable(name));
  if (found->change == ChangeKind::kPatch) return found;
  return Error(Code::kInvalidArgument, "table ", name, " is being replaced; only a delta can delete rows");
}

Status PartUpload::CheckFits(const InputTable& files) const {
  SHEAF_ASSIGN(const DraftTable* found,
               files.deletes > 0 ? FindPatchedTable(files.name) : FindTable(files.name));
  if (files.shape.dim == 0 || files.shape == found->entry.shape) return {};
  return Error(Code::kInvalidArgument, files.origin, " has rows of ", ShapeText(files.shape), ", but table ",
               files.name, " has ", ShapeText(found->entry.shape));
}

// The first copy of a table has each record once, and its packers have already hashed them.
void PartUpload::TallySent() {
  for (const DraftTable& table : draft_.tables) {
    if (table.change == ChangeKind::kDrop) continue;
    TableTally total{.table = table.entry.name};
    const Placement placement(draft_.plan, table.entry);
    for (uint32_t offset = 0; offset < placement.width(); ++offset) {
      const TableTally tally = uploader_->TallyOf(placement.FirstShard(0) + offset, total.table);
      total.upserts += tally.upserts;
      total.deletes += tally.deletes;
    }
    if (const auto diff = diffs_.find(total.table); diff != diffs_.end())
      total = {.table = table.entry.name, .upserts = diff->second.read};
    if (total.upserts.rows + total.deletes.rows > 0) sent_.push_back(std::move(total));
  }
}

Status PartUpload::Poll() {
  for (std::string& notice : uploader_->TakeNotices()) link_->Notice(std::move(notice));
  SHEAF_TRY(keeper_->CheckNotAborted());  // A diff may send no node a row for minutes.
  return link_->CheckInterrupt();
}

Status PartUpload::Latch(Status status) {
  if (status.ok() || !state_.ok()) return state_;
  scanner_.reset();
  sorter_.reset();
  uploader_.reset();
  keeper_.reset();
  state_ = std::move(status);
  if (MeansDraftEnded(state_) && !link_->TakeInterrupted()) {
    const Result<DraftStatus> now = link_->control().Get({.id = draft_.id, .key = draft_.key});
    if (now.ok() && now->phase != DraftPhase::kOpen) state_ = CheckWritable(*now, number_);
  }
  return state_;
}

}  // namespace sheaf
