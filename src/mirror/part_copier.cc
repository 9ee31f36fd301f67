#include "mirror/part_copier.h"

#include <algorithm>
#include <cstring>

#include "writer/fetch_rows.h"
#include "writer/table_changes.h"

namespace sheaf {
namespace {

// A batch's IDs may lie at any alignment.
std::vector<uint64_t> IdsIn(const Bytes& bytes) {
  std::vector<uint64_t> ids(bytes.size() / sizeof(uint64_t));
  std::ranges::copy(bytes.span(), std::as_writable_bytes(std::span(ids)).begin());
  return ids;
}

uint64_t RowsOnAShard(const Manifest& manifest, const std::string& name) {
  const TableEntry& table = EntryOf(manifest, name);
  return table.rows / Placement(manifest.plan, table).width();
}

}  // namespace

Result<WatchedVersion> FetchVersion(ControlClient& control, uint64_t number, const Uid& identity,
                                    uint32_t keys) {
  SHEAF_ASSIGN(WatchedModel found, control.Watch({.number = number, .keys = keys}));
  if (found.version && found.version->manifest.identity == identity) return *std::move(found.version);
  return Error(Code::kVersionUnavailable, "version ", number, " of ", found.cluster, " has retired");
}

Status PartCopier::Side::Connect(const PublisherOptions& options) {
  SHEAF_ASSIGN(link, ControlLink::Connect(options));
  SHEAF_ASSIGN(Security security, Security::Load(link->cluster().credentials));
  scanner.emplace(std::move(security),
                  TableScanner::Options{.locate = [this] { return Locate(); },
                                        .patience = options.patience,
                                        .poll = [this] { return link->CheckInterrupt(); }});
  return {};
}

Status PartCopier::Side::Use(const WatchedVersion& watched, const VersionId& since) {
  version = watched.manifest.id();
  base = since;
  return scanner->Use({watched.manifest, watched.holders});
}

Result<HeldVersion> PartCopier::Side::Locate() const {
  if (base.number != 0) SHEAF_TRY(FetchVersion(link->control(), base.number, base.identity));
  SHEAF_ASSIGN(WatchedVersion found, FetchVersion(link->control(), version.number, version.identity));
  return HeldVersion{std::move(found.manifest), std::move(found.holders)};
}

Result<std::unique_ptr<Client>> PartCopier::Side::ConnectClient() const {
  const PublisherOptions& options = link->options();
  return ConnectForFetching(options.cluster, options.model, options.interrupted);
}

Result<std::unique_ptr<PartCopier>> PartCopier::Connect(const PublisherOptions& source,
                                                        const PublisherOptions& copy,
                                                        std::shared_ptr<SenderPool> pool, Moved& moved) {
  std::unique_ptr<PartCopier> copier(new PartCopier(std::move(pool), moved));
  SHEAF_TRY(copier->source_.Connect(source));
  SHEAF_TRY(copier->copy_.Connect(copy));
  return copier;
}

Result<std::map<std::string, uint64_t>> PartCopier::Count(const WatchedVersion& target, const VersionId& base,
                                                          const std::vector<std::string>& tables) {
  std::map<std::string, uint64_t> counts;
  if (tables.empty()) return counts;
  SHEAF_TRY(source_.Use(target, base));
  std::vector<ScanTable> scans = ScansOf(target.manifest, {}, tables, base.identity);
  for (ScanTable& scan : scans) scan.counts_only = true;
  // A node skips the pages that two versions share, and a rebuilt table shares none.
  uint64_t rebuilt_rows = 0;
  uint64_t rows = 0;
  for (const std::string& name : tables) {
    const uint64_t own = RowsOnAShard(target.manifest, name);
    rows += own;
    if (target.tables[target.manifest.FindTable(name).value_or(0)].replaced_in > base.number)
      rebuilt_rows += own;
  }
  const auto add = [&](const ScannedRows& reply) {
    for (const auto& [name, count] : reply.counts) counts[name] += count;
    return Status();
  };
  SHEAF_TRY(source_.scanner->Run(scans, rebuilt_rows, rows, add).Within("the source"));
  return counts;
}

Status PartCopier::Sample(const WatchedVersion& target, uint64_t served, Crossing& crossing) {
  std::unique_ptr<Client> client;
  for (std::string& name : std::exchange(crossing.compared, {})) {
    uint64_t rows = 0;
    uint64_t changed = 0;
    const auto compare = [&](const ScannedRows& reply) -> Status {
      const TableShape shape = EntryOf(target.manifest, name).shape;
      const size_t row_bytes = shape.row_bytes();
      FetchedRows own;
      for (const RecordBatch& batch : reply.batches) {
        moved_.bytes += batch.ids.size() + batch.rows.size();
        SHEAF_TRY(FetchRows(*client->Snapshot(served), name, shape, IdsIn(batch.ids),
                            copy_.link->options().interrupted, own));
        for (size_t i = 0; i < batch.upserts(); ++i, ++rows) {
          const bool is_same =
              own.statuses[i] == RowStatus::kFound &&
              std::memcmp(&own.rows[i * row_bytes], batch.rows.data() + i * row_bytes, row_bytes) == 0;
          changed += is_same ? 0 : 1;
        }
      }
      return {};
    };
    if (const std::optional<ScanTable> sample = SampleOf(target.manifest, name)) {
      if (!client) {
        SHEAF_ASSIGN(client, copy_.ConnectClient());
      }
      SHEAF_TRY(source_.Use(target));
      const uint64_t to_sort = RowsOnAShard(target.manifest, name);
      SHEAF_TRY(source_.scanner->Run({&*sample, 1}, to_sort, to_sort, compare));
    }
    (HasChangedEverywhere(changed, rows) ? crossing.whole : crossing.compared).push_back(std::move(name));
  }
  return {};
}

Status PartCopier::Copy(const CopyJob& job, uint32_t part) {
  const CopyTerms& terms = job.copying.terms;
  SHEAF_TRY(source_.Use(job.target, terms.since));
  SHEAF_ASSIGN(const DraftStatus draft, copy_.link->control().Get(job.copying.draft, part));
  SHEAF_ASSIGN(const std::unique_ptr<PartUpload> upload, PartUpload::Open(copy_.link, draft, part, pool_));
  for (const DraftTable& table : draft.tables) {
    if (table.change != ChangeKind::kDrop && !job.target.manifest.FindTable(table.entry.name))
      return Error(Code::kCorrupt, "the draft writes a table ", table.entry.name, ", which the source lacks");
  }
  const PartWork work = WorkOf(job.target.manifest, terms, draft, part);
  SHEAF_TRY(Scan(job, draft, work.scans, *upload));
  SHEAF_TRY(Compare(job, work.compared, *upload));
  return upload->Finish();
}

Status PartCopier::Scan(const CopyJob& job, const DraftStatus& draft, const std::vector<ScanTable>& scans,
                        PartUpload& upload) {
  const Manifest& manifest = job.target.manifest;
  uint64_t rows = 0;
  for (const DraftTable& table : draft.tables)
    rows += table.change != ChangeKind::kDrop ? RowsOnAShard(manifest, table.entry.name) : 0;
  // A small delta soon turns from a node that has stalled.
  const uint64_t expected = draft.part_count > 1 ? rows : 0;
  return source_.scanner->Run(scans, expected, rows, [&](const ScannedRows& reply) -> Status {
    for (const RecordBatch& batch : reply.batches) {
      moved_.bytes += batch.ids.size() + batch.rows.size() + batch.deleted.size();
      SHEAF_TRY(Write(upload, batch.table, IdsIn(batch.ids), batch.rows));
      SHEAF_TRY(Delete(upload, batch.table, IdsIn(batch.deleted)));
    }
    return {};
  });
}

Status PartCopier::Compare(const CopyJob& job, const std::vector<std::string>& tables, PartUpload& upload) {
  if (tables.empty()) return {};
  if (!job.served) return Error(Code::kConflict, "the copy has lost the version to compare with");
  SHEAF_TRY(copy_.Use(*job.served));
  const PublisherOptions& options = source_.link->options();
  SHEAF_ASSIGN(const auto client, source_.ConnectClient());
  const std::unique_ptr<Reader> snapshot = client->Snapshot(job.target.manifest.number);
  for (const std::string& name : tables) {
    const auto checksums_in = [&](Side& side) -> ChecksumScan {
      return [&](const auto& visit) {
        return side.scanner->Scan(name, TableScanner::Content::kChecksums, visit);
      };
    };
    const TableEntry& table = EntryOf(job.target.manifest, name);
    const uint64_t old_rows = EntryOf(job.served->manifest, name).rows;
    SHEAF_ASSIGN(TableChanges changes,
                 FindChanges(checksums_in(copy_), checksums_in(source_), std::max(table.rows, old_rows)));
    moved_.bytes += table.rows * sizeof(ServedRow);
    SHEAF_TRY(CopyChangedRows(*snapshot, table, changes, options.interrupted, [&](auto ids, ByteSpan rows) {
      moved_.bytes += ids.size_bytes() + rows.size();
      return Write(upload, name, ids, rows);
    }));
    SHEAF_TRY(changes.removed_ids.Take(0, [&](auto ids) { return Delete(upload, name, ids); }));
  }
  return {};
}

Status PartCopier::Write(PartUpload& upload, const std::string& table, std::span<const uint64_t> ids,
                         ByteSpan rows) {
  moved_.rows += ids.size();
  return ids.empty() ? Status() : upload.Write(table, ids, rows);
}

Status PartCopier::Delete(PartUpload& upload, const std::string& table, std::span<const uint64_t> ids) {
  moved_.deletes += ids.size();
  return ids.empty() ? Status() : upload.Delete(table, ids);
}

}  // namespace sheaf
