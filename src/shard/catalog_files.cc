#include "shard/catalog_files.h"

#include "base/edit_encoding.h"
#include "base/hash.h"

namespace sheaf {
namespace {

// The encoded catalog follows.
struct SpareHeader {
  uint64_t size = 0;
  uint64_t checksum = 0;
};

}  // namespace

Status WriteCatalogSnapshot(Env& env, const Catalog& catalog) {
  SHEAF_TRY(WriteCheckedFile(env, kCatalogSnapshotFile, AsText(Encode(catalog))));
  if (env.Open(kCatalogLogFile).status().code() == Code::kNotFound) return {};
  SHEAF_TRY(env.Remove(kCatalogLogFile));
  return env.SyncFolder();
}

Status WriteCatalogLog(Env& env, ByteSpan encoded_log) {
  return WriteCheckedFile(env, kCatalogLogFile, AsText(encoded_log));
}

Result<Catalog> ReadStoredCatalog(Env& env) {
  SHEAF_ASSIGN(const std::string snapshot_file, ReadCheckedFile(env, kCatalogSnapshotFile));
  SHEAF_ASSIGN(Catalog snapshot, ReadCatalog(AsBytes(snapshot_file)));
  const Result<std::string> log_file = ReadCheckedFile(env, kCatalogLogFile);
  if (log_file.status().code() == Code::kNotFound) return snapshot;
  SHEAF_TRY(log_file.status());
  SHEAF_ASSIGN(const CatalogLog log, Decode<CatalogLog>(AsBytes(*log_file)));

  SHEAF_ASSIGN(Bytes encoded, EditEncoding<Catalog>(AsBytes(snapshot_file), CommonPart));
  if (log.patches.empty() || log.patches.front().base != Checksum(encoded.span())) {
    if (Supersedes(log.stamp, snapshot.stamp))
      return Error(Code::kCorrupt, kCatalogLogFile, " is ahead of the snapshot, and does not fit it");
    return snapshot;  // A crash left the log of the snapshot before.
  }
  for (const BytePatch& patch : log.patches) {
    Result<Bytes> next = ApplyPatch(encoded.span(), patch);
    if (!next.ok()) return Error(Code::kCorrupt, kCatalogLogFile, ": ", next.status().message());
    encoded = *std::move(next);
  }
  SHEAF_ASSIGN(Catalog catalog, ReadCatalog(encoded.span()));
  AddChecksums(log.checksums, catalog);
  AddChecksums(KnownChecksums(snapshot), catalog);
  return catalog;
}

Status WriteSpareCatalog(Env& env, const Catalog& catalog) {
  const Bytes encoded = Encode(catalog);
  const SpareHeader header{encoded.size(), Checksum(encoded.span())};
  std::string content = Cat(AsText(std::as_bytes(std::span(&header, 1))), AsText(encoded));
  const Result<std::unique_ptr<ReadableFile>> file = env.Open(kSpareCatalogFile);
  const Result<uint64_t> size = file.ok() ? (*file)->Size() : file.status();
  SHEAF_TRY(env.Overwrite(kSpareCatalogFile, AsBytes(content)));
  if (size.ok() && *size >= 2 * content.size()) return {};
  content.resize(RoundUp(3 * content.size(), kDiskBlockBytes));
  SHEAF_TRY(env.SyncFolder());
  return env.Overwrite(kSpareCatalogFile, AsBytes(content));
}

Result<Catalog> ReadSpareCatalog(Env& env) {
  SHEAF_ASSIGN(const auto file, env.Open(kSpareCatalogFile));
  SHEAF_ASSIGN(const uint64_t size, file->Size());
  SpareHeader header;
  SHEAF_TRY(file->Read(0, sizeof header, &header));
  std::string encoded(std::min(header.size, size), '\0');
  SHEAF_TRY(file->Read(sizeof header, encoded.size(), encoded.data()));
  if (Checksum(AsBytes(encoded)) != header.checksum)
    return Error(Code::kCorrupt, kSpareCatalogFile, " fails its checksum");
  return ReadCatalog(AsBytes(encoded));
}

}  // namespace sheaf
