// Sorts records into groups, which are then read one at a time. What does not fit in memory goes to a
// nameless file under $TMPDIR.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/file.h"
#include "base/status.h"

namespace sheaf {

// Each block on disk names the group's block before it, so memory does not grow with the file.
class SpillFile {
 public:
  static constexpr uint64_t kNoBlock = UINT64_MAX;

  // Both make `last` the block to read next.
  Status Append(ByteSpan block, uint64_t& last);
  Status Read(std::span<std::byte> block, uint64_t& last) const;

 private:
  Fd file_;
  uint64_t bytes_ = 0;
};

template <class Record>
class Spill {
 public:
  // It keeps `most_in_memory` records, or a few hundred for each group if that is more.
  Spill(size_t groups, size_t most_in_memory)
      : groups_(groups), block_records_(std::max(kFewestInBlock, most_in_memory / groups)) {}

  Status Add(size_t group, const Record& record) {
    auto& [records, last] = groups_[group];
    if (records.size() == block_records_) {
      SHEAF_TRY(file_.Append(std::as_bytes(std::span(records)), last));
      records.clear();
    }
    if (records.size() == records.capacity())
      records.reserve(std::min(block_records_, 2 * records.size() + kFewestInBlock));
    records.push_back(record);
    return {};
  }

  // Visits the group's records in no particular order, and empties it.
  Status Take(size_t group, const std::function<Status(std::span<const Record>)>& visit) {
    auto [records, last] = std::exchange(groups_[group], {});
    SHEAF_TRY(visit(records));
    while (last != SpillFile::kNoBlock) {
      records.resize(block_records_);
      SHEAF_TRY(file_.Read(std::as_writable_bytes(std::span(records)), last));
      SHEAF_TRY(visit(records));
    }
    return {};
  }

 private:
  static constexpr size_t kFewestInBlock = 256;

  struct Group {
    std::vector<Record> records;
    uint64_t last = SpillFile::kNoBlock;
  };

  std::vector<Group> groups_;
  size_t block_records_;
  SpillFile file_;
};

}  // namespace sheaf
