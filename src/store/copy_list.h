// Which copies a node has, and which segments make up each of their tables.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "model/erasures.h"
#include "store/chain.h"
#include "store/copy.h"

namespace sheaf {

struct CopyRecord {
  CopyKey key;
  uint64_t number = 0;
  std::vector<CopyTable> tables;
  std::vector<Chain> chains;      // One for each table.
  Bytes note;                     // The SealSpec's.
  std::set<SegmentRef> segments;  // Of the chains. Freeze fills it in.
};

// A record that changes gets a new handle.
using RecordHandle = std::shared_ptr<const CopyRecord>;
RecordHandle Freeze(CopyRecord record);

struct CopyList {
  std::vector<RecordHandle> copies;
};

// A copy as it is on disk and in memory.
struct HeldCopy {
  RecordHandle record;
  CopyHandle copy;
  std::vector<LeftOutRows> left_out;  // As ShardStore::LeftOutOf gives it.

  static HeldCopy Of(RecordHandle record, std::vector<std::shared_ptr<const Snapshot>> snapshots) {
    CopyHandle copy = std::make_shared<Copy>(record->key, record->tables, std::move(snapshots), record->note);
    return {std::move(record), std::move(copy)};
  }
};
using HeldCopies = std::map<CopyKey, HeldCopy>;

std::set<SegmentRef> SegmentsOf(const HeldCopies& copies);

// By version number, then by key.
std::vector<const HeldCopy*> NewestFirst(const HeldCopies& copies);

// Each copy's table of this name, newest first. They may be of several models and shards.
std::vector<std::shared_ptr<const Snapshot>> SnapshotsNamed(const HeldCopies& copies,
                                                            const std::string& table);

constexpr bool IsLegalRowSize(uint32_t row_bytes) { return row_bytes > 0 && row_bytes <= kMaxRowBytes; }

}  // namespace sheaf
