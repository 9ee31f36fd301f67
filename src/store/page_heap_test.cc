#include "store/page_heap.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/huge_memory.h"
#include "base/random.h"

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

TEST(PageHeap, OverlaysOfAnySizeLeaveNoGaps) {
  const auto heap = std::make_shared<PageHeap>(0);
  for (const size_t size : {kHugePageBytes / 2, kHugePageBytes * 3 / 2}) {
    const PageHeap::Block block = *heap->Allocate(size, PageHeap::Use::kOverlay);
    std::fill_n(block.data(), size, std::byte{1});
    EXPECT_EQ(heap->used_bytes(), size);
    EXPECT_EQ(heap->gap_bytes(), 0);
  }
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
    if (random.Below(4) == 0) heap->EndRun();
  }
  blocks.clear();
  EXPECT_EQ(heap->gap_bytes(), 0);
  EXPECT_EQ(heap->used_bytes(), 0);
}

}  // namespace
}  // namespace sheaf
