#include "shard/restored_folder.h"

#include <algorithm>

#include "shard/catalog_files.h"
#include "shard/disk_traces.h"
#include "shard/folder_mark.h"
#include "shard/witness.h"
#include "store/list_file.h"

namespace sheaf {
namespace {

// Nothing if there is no cluster's catalog to stamp.
Result<std::optional<Catalog>> Stamped(Result<Catalog> catalog, const Uid& founding, RestoreKind kind) {
  if (IsLost(catalog.status()) || (catalog.ok() && catalog->stamp.cluster.empty()))
    return std::optional<Catalog>();
  SHEAF_TRY(catalog);
  SHEAF_TRY(Refound(*catalog, founding, kind));
  return std::optional(*std::move(catalog));
}

Result<std::optional<Witness::Record>> StampedRecord(Env& env, const Uid& founding, RestoreKind kind) {
  Result<Witness::Record> record = Witness::ReadRecord(env);
  if (IsLost(record.status()) || (record.ok() && record->catalog.empty()))
    return std::optional<Witness::Record>();
  SHEAF_TRY(record);
  SHEAF_ASSIGN(const std::optional<Catalog> catalog,
               Stamped(ReadCatalog(record->catalog.span()), founding, kind));
  if (!catalog) return std::optional<Witness::Record>();
  record->state.stored = catalog->stamp;
  record->catalog = Encode(*catalog);
  return std::optional(*std::move(record));
}

// A snapshot that has no spare may have been copied over a later folder. So a spare stays only if it names a
// version among the copies that the catalog lacks.
Status StampSpare(Env& env, const std::optional<Catalog>& catalog, const Uid& founding, RestoreKind kind) {
  const Result<std::optional<Catalog>> stamped = Stamped(ReadSpareCatalog(env), founding, kind);
  if (!stamped.ok() || !*stamped) return {};
  const Catalog& spare = **stamped;
  const auto needs_spare = [&](const RecordHandle& copy) {
    const Uid& version = copy->key.version;
    return spare.FindVersion(version) != nullptr && (!catalog || catalog->FindVersion(version) == nullptr);
  };
  const Result<CopyList> list = ReadCopyList(env);
  if (!list.ok() || std::ranges::any_of(list->copies, needs_spare)) return WriteSpareCatalog(env, spare);
  SHEAF_TRY(env.Remove(kSpareCatalogFile));
  return env.SyncFolder();
}

bool HasData(const DiskTraces& traces) {
  return traces.owner || !traces.versions.empty() || traces.has_unknown_rows;
}

}  // namespace

Result<std::optional<Catalog>> StampFolder(Env& env, const Uid& founding, RestoreKind kind) {
  SHEAF_ASSIGN(std::optional<Catalog> catalog, Stamped(ReadStoredCatalog(env), founding, kind));
  SHEAF_ASSIGN(const std::optional<Witness::Record> record, StampedRecord(env, founding, kind));
  if (!catalog) {
    const DiskTraces traces = DiskTraces::Read(env);
    SHEAF_TRY(traces.unread);
    if (!HasData(traces))
      return Error(Code::kNotFound,
                   "it has no shard node's data; a node with an empty folder needs no stamp");
  }
  // The record goes first. Then a node that is started too soon is refused, and does not lose its vote.
  if (record) SHEAF_TRY(WriteCheckedFile(env, Witness::kFileName, AsText(Encode(*record))));
  SHEAF_TRY(MarkFolder(env, founding));
  if (catalog) SHEAF_TRY(WriteCatalogSnapshot(env, *catalog));
  SHEAF_TRY(StampSpare(env, catalog, founding, kind));
  return catalog;
}

Result<bool> NeedsStamp(Env& env, const Uid& founding) {
  // Either record can be the first to hear that the restore has ended.
  const auto has_run = [&](const Result<Catalog>& catalog) {
    return catalog.ok() && catalog->stamp.cluster == founding && !catalog->just_restored;
  };
  const Result<Catalog> stored = ReadStoredCatalog(env);
  const Result<Witness::Record> record = Witness::ReadRecord(env);
  if (has_run(stored) || (record.ok() && has_run(ReadCatalog(record->catalog.span())))) return false;
  if (stored.ok() && !stored->stamp.cluster.empty()) return true;
  const DiskTraces traces = DiskTraces::Read(env);
  if (const Result<Uid> mark = ReadFolderMark(env); mark.ok() && *mark == founding) return false;
  SHEAF_TRY(traces.unread);
  return HasData(traces);
}

}  // namespace sheaf
