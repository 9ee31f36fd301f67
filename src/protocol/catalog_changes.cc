#include "protocol/catalog_changes.h"

#include <algorithm>

namespace sheaf {
namespace {

bool Fills(const CopyChecksum& given, const VersionRecord& version) {
  return given.identity == version.manifest.identity && given.shard < version.shard_checksums.size() &&
         given.checksum != kUnknownChecksum && !version.ChecksumOf(given.shard);
}

template <class Wanted>
std::vector<CopyChecksum> ListChecksums(const Catalog& catalog, Wanted wanted) {
  std::vector<CopyChecksum> checksums;
  ForEachChecksummed(catalog, [&](const VersionRecord& version) {
    for (uint32_t shard = 0; shard < version.shard_checksums.size(); ++shard) {
      const uint64_t checksum = version.shard_checksums[shard];
      if (checksum != kUnknownChecksum && wanted(version.holders[shard]))
        checksums.push_back({version.manifest.identity, shard, checksum});
    }
  });
  return checksums;
}

}  // namespace

Catalog NewsPart(Catalog catalog) {
  for (DraftRecord& draft : catalog.drafts) {
    if (draft.kind == DraftKind::kPublish && draft.state == DraftState::kWriting)
      std::erase_if(draft.parts, [](const auto& part) { return !part.second.contested; });
    draft.hopeless_for = {};
  }
  return catalog;
}

Catalog CommonPart(Catalog catalog) {
  ForEachChecksummed(
      catalog, [](VersionRecord& version) { std::ranges::fill(version.shard_checksums, kUnknownChecksum); });
  return NewsPart(std::move(catalog));
}

std::vector<CopyChecksum> ChecksumsFor(const Catalog& catalog, std::string_view node) {
  return ListChecksums(catalog, [&](const auto& holders) { return Lists(holders, node); });
}

std::vector<CopyChecksum> KnownChecksums(const Catalog& catalog) {
  return ListChecksums(catalog, [](const auto&) { return true; });
}

bool LacksChecksums(std::span<const CopyChecksum> checksums, const Catalog& catalog) {
  bool lacks = false;
  ForEachChecksummed(catalog, [&](const VersionRecord& version) {
    for (const CopyChecksum& given : checksums) lacks = lacks || Fills(given, version);
  });
  return lacks;
}

void AddChecksums(std::span<const CopyChecksum> checksums, Catalog& catalog) {
  ForEachChecksummed(catalog, [&](VersionRecord& version) {
    for (const CopyChecksum& given : checksums) {
      if (Fills(given, version)) version.shard_checksums[given.shard] = given.checksum;
    }
  });
}

}  // namespace sheaf
