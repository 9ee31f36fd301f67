#include "batch/batch.h"

#include <gtest/gtest.h>

#include <numeric>

namespace sheaf {
namespace {

// A row is its ID, inverted.
std::shared_ptr<CachedRows> Filled(const TableEntry& table, uint64_t first, size_t count) {
  std::vector<uint64_t> ids(count);
  std::iota(ids.begin(), ids.end(), first);
  std::shared_ptr<CachedRows> rows = *CachedRows::Reserve(table, ids);
  for (const uint64_t id : ids) {
    const uint64_t row = ~id;
    rows->Put(id, {RowStatus::kFound, std::as_bytes(std::span(&row, 1))});
  }
  return rows;
}

TEST(Batch, RowsComeFromBothPartsOfACacheWithMoreSlotsThanOneSourceCanName) {
  constexpr uint64_t kLarge = 1'200'000;
  constexpr uint64_t kCached = kLarge + 10'000;
  const TableEntry table{.name = "t", .shape = {8, ElementType::kUint8}};
  const auto version = std::make_shared<VersionRoutes>(
      VersionView{.manifest = {.number = 1, .identity = {1, 1}, .plan = {.shards = 3}, .tables = {table}}},
      std::vector<PeerId>());
  const std::vector<HotCache::Parts> parts = {
      {Filled(table, 0, kLarge), Filled(table, kLarge, kCached - kLarge)}};
  const auto batch =
      std::make_shared<Batch>(version, std::make_shared<HotCache>(version->identity(), parts), 0);

  std::vector<uint64_t> ids;
  for (uint64_t id = 0; id < kCached + 10'000; id += 100) ids.push_back(id);
  const std::vector<std::string> tables = {"t"};
  const std::vector<uint32_t> lengths = {static_cast<uint32_t>(ids.size())};
  ASSERT_TRUE(
      batch->Add(PendingLookup({.tables = tables, .lengths = lengths, .ids = ids}, Now(), nullptr)).ok());
  batch->Plan({});

  std::vector<uint64_t> rows(ids.size());
  std::vector<RowStatus> statuses(ids.size());
  EXPECT_EQ(batch->AnswerOf(0)->CopyTo(std::as_writable_bytes(std::span(rows)), statuses)->cached_ids,
            kCached / 100);
  for (size_t i = 0; i < ids.size(); ++i) {
    ASSERT_EQ(rows[i], ids[i] < kCached ? ~ids[i] : 0);
    ASSERT_EQ(statuses[i], ids[i] < kCached ? RowStatus::kFound : RowStatus::kUnavailable);
  }
}

}  // namespace
}  // namespace sheaf
