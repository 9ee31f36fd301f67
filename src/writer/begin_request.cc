#include "writer/begin_request.h"

#include <unistd.h>

#include "config/host_name.h"

namespace sheaf {
namespace {

// One process writes a folder from start to end, so a short silence means that it has died. Its draft holds
// memory on every node, and may hold up the next rebuild.
constexpr Duration kFolderIdleTimeout = 15s;

// Any rank of a job may be the one that begins its draft.
std::string WriterOf(const PublishOptions& options, uint32_t parts) {
  return !options.writer.empty() || parts > 1 ? options.writer
                                              : Cat(kUnnamedWriter, HostName(), '/', getpid());
}

BeginDraft RequestWith(const PublishOptions& options, uint32_t parts) {
  BeginDraft request{.key = options.key.empty() ? Uid::New().ToString() : options.key,
                     .label = options.label,
                     .base = options.base,
                     .parts = parts,
                     .allow_shrink = options.allow_shrink,
                     .shards = options.shards,
                     .lanes = options.lanes,
                     .allow_reshape = options.allow_reshape,
                     .allow_numbering = options.allow_numbering,
                     .allow_similar_names = options.allow_similar_names,
                     .hold = options.hold,
                     .meta = options.meta,
                     .like = options.like,
                     .writer = WriterOf(options, parts),
                     .min_copies = options.min_copies,
                     .retire_early = options.retire_early,
                     .whole_lanes = options.whole_lanes};
  request.replay_since = options.replay_since;
  if (!options.erased.empty()) Normalize(request.erasures.emplace(ErasureEdit{.ids = options.erased}).ids);
  return request;
}

std::optional<TableShape> KnownShape(TableShape shape) {
  return shape.dim == 0 ? std::nullopt : std::optional(shape);
}

ChangeKind KindOf(TableMode mode) {
  if (mode == TableMode::kDrop) return ChangeKind::kDrop;
  return mode == TableMode::kPatch ? ChangeKind::kPatch : ChangeKind::kReplace;
}

}  // namespace

BeginDraft MakeBeginRequest(const DraftSpec& spec) {
  BeginDraft request = RequestWith(spec.options, spec.parts);
  request.idle_timeout = spec.idle_timeout;
  for (const TableSpec& table : spec.tables) {
    TableChange& change =
        request.tables.emplace_back(TableChange{.name = table.name, .change = KindOf(table.mode)});
    if (table.mode == TableMode::kDrop) continue;
    change.shape = KnownShape(table.shape);
    if (table.expected_rows > 0) change.upserts = table.expected_rows;
    change.exact = change.upserts && !table.rows_are_estimate;
  }
  return request;
}

BeginDraft MakeBeginRequest(const Input& input, const PublishOptions& options) {
  BeginDraft request = RequestWith(options, input.tables.empty() ? 0 : 1);
  request.idle_timeout = kFolderIdleTimeout;
  request.diff = options.diff;
  request.is_export = input.is_export;
  if (input.erasures) {
    ErasedIds also = request.erasures ? std::move(request.erasures->ids) : ErasedIds();
    request.erasures = input.erasures;
    for (const auto& [name, ids] : also)
      std::ranges::copy(ids, std::back_inserter(request.erasures->ids[name]));
    Normalize(request.erasures->ids);
  }
  request.meta.insert(input.meta.begin(), input.meta.end());
  for (const InputTable& table : input.tables) {
    request.tables.push_back({.name = table.name,
                              .change = input.delta ? ChangeKind::kPatch : ChangeKind::kReplace,
                              .shape = KnownShape(table.shape),
                              .upserts = table.rows,
                              .deletes = table.deletes,
                              .numbered = table.numbered && table.rows > 0,
                              .files = table.files});
  }
  for (const std::string& name : input.drop)
    request.tables.push_back({.name = name, .change = ChangeKind::kDrop});
  return request;
}

}  // namespace sheaf
