// What a shard node is told of the catalog. All nodes get the same *common part*, as patches (base/patch.h).
// It lacks the shard checksums, which would make a publish's traffic grow with the square of the node count.
// Each node gets those of its own copies beside it.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "protocol/catalog.h"

namespace sheaf {

// The catalog less what no node needs to hear of at once: which parts the publishers have finished, and how
// long a draft has been hopeless. A save that leaves this as it was keeps the stamp. A contested part stays,
// since a catalog that lacks it, or has another attempt, must not pass for the newest.
Catalog NewsPart(Catalog catalog);

// NewsPart, with every shard checksum unknown. It is the same for all catalogs with one stamp.
Catalog CommonPart(Catalog catalog);

// One of VersionRecord::shard_checksums. It never changes, so it may be learned from anyone in any order.
struct CopyChecksum {
  Uid identity;
  uint32_t shard = 0;
  uint64_t checksum = 0;
  SHEAF_FIELDS(identity, shard, checksum)
};

// The known checksums of the copies that `node` must hold.
std::vector<CopyChecksum> ChecksumsFor(const Catalog& catalog, std::string_view node);
// All that are known.
std::vector<CopyChecksum> KnownChecksums(const Catalog& catalog);

// Whether the catalog lacks any of them, and has a place for it.
bool LacksChecksums(std::span<const CopyChecksum> checksums, const Catalog& catalog);
void AddChecksums(std::span<const CopyChecksum> checksums, Catalog& catalog);

// Calls `visit` with each version, and each candidate that has checksums.
template <class AnyCatalog, class Visit>
void ForEachChecksummed(AnyCatalog& catalog, Visit visit) {
  for (auto& version : catalog.versions) visit(version);
  for (auto& draft : catalog.drafts) {
    if (draft.candidate && !draft.candidate->shard_checksums.empty()) visit(*draft.candidate);
  }
}

}  // namespace sheaf
