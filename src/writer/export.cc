#include "writer/export.h"

#include <algorithm>

#include "input/folder_writer.h"
#include "writer/table_changes.h"

namespace sheaf {
namespace {

// Counts the rows that are scanned.
class Scans {
 public:
  Scans(std::initializer_list<ScannedVersion> versions, const PublisherOptions& user) : user_(user) {
    for (const ScannedVersion& version : versions) {
      for (const TableEntry& table : version.manifest.tables) progress_.total += table.rows;
    }
  }

  Status Scan(ScannedVersion version, const std::string& table, TableScanner::Content content,
              const TableScanner::Visitor& visit) {
    return version.scanner.Scan(table, content, [&](const RecordBatch& batch) {
      progress_.done += batch.upserts();
      if (user_.on_progress) user_.on_progress(progress_);
      return visit(batch);
    });
  }

  uint64_t total() const { return progress_.total; }

 private:
  const PublisherOptions& user_;
  Progress progress_;
};

Status CheckHasTablesOf(const Manifest& one, const Manifest& other) {
  for (const TableEntry& table : other.tables) {
    const std::optional<uint32_t> position = one.FindTable(table.name);
    if (position && one.tables[*position].shape == table.shape) continue;
    return Error(Code::kInvalidArgument, "version ", other.number, " has a table ", table.name, " of ",
                 ShapeText(table.shape), ", and version ", one.number,
                 " has not. No delta can say that, so export the version whole");
  }
  return {};
}

}  // namespace

Result<Exported> ExportVersion(const std::filesystem::path& folder, ScannedVersion version,
                               const PublisherOptions& user) {
  const auto erased = [&] { return version.scanner.ReadErased(); };
  Scans scans({version}, user);
  SHEAF_TRY(WriteVersionFolder(
      folder, version.manifest,
      [&](const TableEntry& table, const TableSink& write) {
        const auto fill = [&](const RowSink& sink) {
          return scans.Scan(version, table.name, TableScanner::Content::kRows,
                            [&](const RecordBatch& batch) { return sink(batch.ids, batch.rows); });
        };
        return write({.rows = table.rows, .fill = fill});
      },
      erased));
  return Exported{.rows = scans.total()};
}

Result<Exported> ExportChanges(const std::filesystem::path& folder, ScannedVersion base,
                               ScannedVersion version, Reader& snapshot, const PublisherOptions& user) {
  SHEAF_TRY(CheckHasTablesOf(base.manifest, version.manifest));
  SHEAF_TRY(CheckHasTablesOf(version.manifest, base.manifest));
  const auto erased = [&] { return version.scanner.ReadErased(); };
  Scans scans({base, version}, user);
  Exported exported;
  const auto offer = [&](const TableEntry& table, const TableSink& write) -> Status {
    const auto checksums_in = [&](ScannedVersion side) -> ChecksumScan {
      return [&, side](const auto& visit) {
        return scans.Scan(side, table.name, TableScanner::Content::kChecksums, visit);
      };
    };
    const uint64_t old_rows = base.manifest.tables[base.manifest.FindTable(table.name).value_or(0)].rows;
    SHEAF_ASSIGN(TableChanges changes,
                 FindChanges(checksums_in(base), checksums_in(version), std::max(old_rows, table.rows)));
    exported.rows += changes.written.rows;
    exported.deletes += changes.removed;
    // Even a delta of nothing needs one table.
    const bool is_needed = exported.rows + exported.deletes == 0 && &table == &version.manifest.tables.back();
    if (changes.written.rows + changes.removed == 0 && !is_needed) return {};
    return write({.rows = changes.written.rows,
                  .fill =
                      [&](const RowSink& sink) {
                        return CopyChangedRows(
                            snapshot, table, changes, user.interrupted,
                            [&](auto ids, ByteSpan rows) { return sink(std::as_bytes(ids), rows); });
                      },
                  .deletes = changes.removed,
                  .fill_deletes = [&](const IdSink& sink) { return changes.removed_ids.Take(0, sink); }});
  };
  SHEAF_TRY(WriteVersionFolder(folder, version.manifest, offer, erased));
  return exported;
}

}  // namespace sheaf
