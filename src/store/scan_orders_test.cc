#include "store/scan_orders.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "base/test_memory_limit.h"

namespace sheaf {
namespace {

constexpr uint64_t kIds = 200'000;

// The whole order would not fit beside what the server holds.
class ShortScanOrdersTest : public testing::Test {
 protected:
  ShortScanOrdersTest() {
    Random random(1);
    while (ids_.size() < kIds) ids_.push_back(ids_.size() % 2 == 0 ? random.Next() : ids_.size());
    sorted_ = ids_;
    std::ranges::sort(sorted_);
  }

  std::optional<ScanOrders::Piece> Read(uint64_t position, uint64_t count) {
    const auto list = [&](const std::function<void(uint64_t)>& visit) {
      ++passes_;
      std::ranges::for_each(ids_, visit);
      return !is_damaged_;
    };
    return orders_.Read(1, {.most_ids = kIds, .expected_ids = kIds, .seed = 7, .list = list}, position,
                        count);
  }
  bool ReadsRightly(uint64_t position, uint64_t count) {
    const std::span<const uint64_t> rest = std::span(sorted_).subspan(std::min(position, kIds));
    const std::optional<ScanOrders::Piece> piece = Read(position, count);
    return piece && piece->total == kIds &&
           std::ranges::equal(piece->ids, rest.first(std::min(count, rest.size())));
  }

  const TestMemoryLimit limit_{16, 14};
  std::vector<uint64_t> ids_ = {0, UINT64_MAX};
  std::vector<uint64_t> sorted_;
  ScanOrders orders_;
  int passes_ = 0;
  bool is_damaged_ = false;
};

TEST_F(ShortScanOrdersTest, TwoReadersTakeLittleMemoryAndFewPasses) {
  const size_t room = MemoryRoom();
  for (uint64_t position = 0; position < kIds; position += 100) {
    ASSERT_TRUE(ReadsRightly(position, 100));
    ASSERT_TRUE(ReadsRightly((position + kIds / 2) % kIds, 100));
    ASSERT_LT(MemoryRoom(), room);
    ASSERT_LT(room - MemoryRoom(), 2 * kIds);
  }
  EXPECT_LT(passes_, 80);
  orders_.Forget(1);
  EXPECT_EQ(MemoryRoom(), room);
}

TEST_F(ShortScanOrdersTest, AnyPieceIsThatOfTheWholeOrder) {
  Random random(2);
  for (int piece = 0; piece < 100; ++piece)
    ASSERT_TRUE(ReadsRightly(random.Below(kIds), random.Below(20'000)));
  for (const uint64_t position : {uint64_t{0}, kIds - 1, kIds, UINT64_MAX})
    EXPECT_TRUE(ReadsRightly(position, UINT64_MAX)) << position;
}

TEST(ScanOrders, CountsIdsBeforeItListsThem) {
  for (const uint64_t expected_ids : {kIds, uint64_t{0}}) {
    const TestMemoryLimit limit(16, 12);  // The whole order fits once, but not twice.
    const size_t room = MemoryRoom();
    size_t room_in_last_pass = 0;
    const auto list = [&](const std::function<void(uint64_t)>& visit) {
      room_in_last_pass = MemoryRoom();
      for (uint64_t id = 0; id < kIds; ++id) visit(id);
      return true;
    };
    ScanOrders orders;
    ASSERT_TRUE(orders.Read(1, {.most_ids = kIds, .expected_ids = expected_ids, .list = list}, 0, 1));
    EXPECT_EQ(room - room_in_last_pass, kIds * sizeof(uint64_t));
    EXPECT_EQ(MemoryRoom(), room_in_last_pass);
  }
}

TEST_F(ShortScanOrdersTest, DamageInALaterPassEndsTheScan) {
  ASSERT_TRUE(ReadsRightly(0, 100));
  is_damaged_ = true;
  EXPECT_FALSE(Read(kIds / 2, 100));
}

}  // namespace
}  // namespace sheaf
