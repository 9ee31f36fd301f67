#include "writer/table_changes.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace sheaf {
namespace {

using Checksums = std::map<uint64_t, uint64_t>;

ChecksumScan ScanOf(const Checksums& table) {
  return [&table](const auto& visit) -> Status {
    for (const auto& [id, checksum] : table) {
      SHEAF_TRY(visit({.row_bytes = sizeof checksum,
                       .ids = Bytes::Copy(std::as_bytes(std::span(&id, 1))),
                       .rows = Bytes::Copy(std::as_bytes(std::span(&checksum, 1)))}));
    }
    return {};
  };
}

std::multiset<uint64_t> AllOf(Spill<uint64_t>& ids) {
  std::multiset<uint64_t> all;
  const auto add = [&](std::span<const uint64_t> some) {
    all.insert(some.begin(), some.end());
    return Status();
  };
  EXPECT_TRUE(ids.Take(0, add).ok());
  return all;
}

TEST(TableChangesTest, TheyAreThoseOfTwoMapsHoweverLittleMemoryThereIs) {
  std::mt19937_64 random(1);
  for (const auto& [old_rows, new_rows] : {std::pair(0, 0), {0, 900}, {900, 0}, {4000, 5000}}) {
    Checksums before;
    Checksums after;
    for (int i = 0; i < old_rows; ++i) before[(random() % 6000) - 10] = random() % 2;
    for (int i = 0; i < new_rows; ++i) after[(random() % 6000) - 10] = random() % 2;
    std::multiset<uint64_t> written;
    std::multiset<uint64_t> removed;
    Digest digest;
    for (const auto& [id, checksum] : after) {
      if (before.contains(id) && before.at(id) == checksum) continue;
      written.insert(id);
      digest += {1, checksum};
    }
    for (const auto& [id, checksum] : before) {
      if (!after.contains(id)) removed.insert(id);
    }
    for (const size_t rows_in_memory : {size_t{300}, kDiffRowsInMemory}) {
      Result<TableChanges> found = FindChanges(ScanOf(before), ScanOf(after), 5000, rows_in_memory);
      ASSERT_TRUE(found.ok()) << found.status().message();
      EXPECT_EQ(found->written, digest);
      EXPECT_EQ(found->removed, removed.size());
      EXPECT_EQ(AllOf(found->written_ids), written);
      EXPECT_EQ(AllOf(found->removed_ids), removed);
    }
  }
}

}  // namespace
}  // namespace sheaf
