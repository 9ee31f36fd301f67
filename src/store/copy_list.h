// The file that says which copies a node has, and which segments make up each of their tables.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"
#include "store/copy.h"
#include "store/segment.h"

namespace sheaf {

inline constexpr char kCopyListFileName[] = "copies";

// One part of one segment.
struct Layer {
  SegmentRef segment;
  std::string part;
  uint64_t bytes = 0;
  SHEAF_FIELDS(segment, part, bytes)

  auto operator<=>(const Layer&) const = default;
};

// A table's content is that of its layers, applied in order to an empty table. So equal chains have equal
// content, and a chain that begins with another is a patch of it. Chains exist on disk only: no lookup walks
// one.
using Chain = std::vector<Layer>;

// Whether `chain` is `start` with one or more layers added. The empty chain starts nothing.
inline bool Extends(const Chain& chain, const Chain& start) {
  return !start.empty() && start.size() < chain.size() &&
         std::equal(start.begin(), start.end(), chain.begin());
}

// How many layers the two begin with in common.
inline size_t CommonLayers(const Chain& a, const Chain& b) {
  return std::ranges::mismatch(a, b).in1 - a.begin();
}

uint64_t BytesOf(std::span<const Layer> layers);

struct CopyRecord {
  CopyKey key;
  uint64_t number = 0;
  std::vector<CopyTable> tables;
  std::vector<Chain> chains;  // One for each table.
  Bytes note;                 // The SealSpec's.
  SHEAF_FIELDS(key, number, tables, chains, note)
};

struct CopyList {
  std::vector<CopyRecord> copies;
  SHEAF_FIELDS(copies)
};

// A copy as it is on disk and in memory.
struct HeldCopy {
  CopyRecord record;
  CopyHandle copy;

  static HeldCopy Of(CopyRecord record, std::vector<std::shared_ptr<const Snapshot>> snapshots) {
    CopyHandle copy = std::make_shared<Copy>(record.key, record.tables, std::move(snapshots), record.note);
    return {std::move(record), std::move(copy)};
  }
};
using HeldCopies = std::map<CopyKey, HeldCopy>;

std::set<SegmentRef> SegmentsOf(const CopyRecord& record);
std::set<SegmentRef> SegmentsOf(const HeldCopies& copies);

// By version number, then by key.
std::vector<const HeldCopy*> NewestFirst(const HeldCopies& copies);

// Each copy's table of this name, newest first. They may be of several models and shards.
std::vector<std::shared_ptr<const Snapshot>> SnapshotsNamed(const HeldCopies& copies,
                                                            const std::string& table);

constexpr bool IsLegalRowSize(uint32_t row_bytes) { return row_bytes > 0 && row_bytes <= kMaxRowBytes; }

// Fails as ReadCheckedFile does.
Result<CopyList> ReadCopyList(Env& env, const std::string& name = kCopyListFileName);

}  // namespace sheaf
