#include "store/page_heap.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/huge_memory.h"
#include "base/random.h"
#include "base/test_memory_limit.h"

namespace sheaf {
namespace {

TEST(PageHeap, ALittleDataTakesNoHugePage) {
  const auto heap = std::make_shared<PageHeap>(0);
  const PageHeap::Block block = *heap->Allocate(10'000);
  EXPECT_EQ(heap->gap_bytes(), 0);
}

TEST(PageHeap, BlocksSharePagesWhichGoWhenTheyAreEmpty) {
  const auto heap = std::make_shared<PageHeap>(0);
  std::vector<PageHeap::Block> blocks(8);
  for (PageHeap::Block& block : blocks) block = *heap->Allocate(kHugePageBytes / 4);
  EXPECT_EQ(heap->gap_bytes(), 0);
  blocks.resize(5);
  EXPECT_EQ(heap->gap_bytes(), kHugePageBytes / 4 * 3);
  blocks.resize(4);
  EXPECT_EQ(heap->gap_bytes(), 0);
}

TEST(PageHeap, GapsAreRefilledOrGivenBack) {
  const auto heap = std::make_shared<PageHeap>(0);
  std::vector<PageHeap::Block> large(20);
  std::vector<PageHeap::Block> small;
  for (PageHeap::Block& block : large) {
    block = *heap->Allocate(kHugePageBytes);
    small.push_back(*heap->Allocate(100));
  }
  const std::byte* place = large[3].data();
  large[3] = {};
  EXPECT_EQ(heap->Allocate(kHugePageBytes)->data(), place);
  large.clear();
  EXPECT_GT(heap->gap_bytes(), 19 * kHugePageBytes);
  heap->Trim();
  EXPECT_LT(heap->gap_bytes(), 3 * kHugePageBytes);
}

TEST(PageHeap, BlocksKeepTheirBytesWhileOthersComeAndGo) {
  struct Filled {
    PageHeap::Block block;
    size_t size = 0;
    std::byte value{};
  };
  const auto heap = std::make_shared<PageHeap>(0);
  std::vector<Filled> blocks(12);
  Random random(1);
  for (int step = 0; step < 200; ++step) {
    Filled& filled = blocks[random.Below(blocks.size())];
    ASSERT_EQ(std::count(filled.block.data(), filled.block.data() + filled.size, filled.value), filled.size);
    filled.size = random.Below(kHugePageBytes >> random.Below(6));
    filled.block = *heap->Allocate(filled.size);
    filled.value = static_cast<std::byte>(step + 1);
    std::fill_n(filled.block.data(), filled.size, filled.value);
    if (random.Below(4) == 0) heap->Trim();
  }
  blocks.clear();
  EXPECT_EQ(heap->gap_bytes(), 0);
  EXPECT_EQ(heap->used_bytes(), 0);
}

TEST(PageHeap, ItsLimitFollowsTheContainersAndHeedsAllElseThatIsHeld) {
  const auto by_default = std::make_shared<PageHeap>(PageHeap::kDefaultLimit);
  const auto configured = std::make_shared<PageHeap>(850 << 20);
  const TestMemoryLimit limit(1000);
  EXPECT_TRUE(by_default->Admit(800 << 20).ok());
  EXPECT_TRUE(configured->Admit(850 << 20).ok());
  TestMemoryLimit::Set(200);
  EXPECT_TRUE(by_default->Admit(160 << 20).ok());
  EXPECT_EQ(by_default->Admit(161 << 20).code(), Code::kNoSpace);
  EXPECT_EQ(configured->Admit(190 << 20).code(), Code::kNoSpace);
  TestMemoryLimit::Set(200, 100);
  EXPECT_EQ(by_default->Admit(100 << 20).code(), Code::kNoSpace);
}

}  // namespace
}  // namespace sheaf
