#include "net/memory_budget.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <list>

namespace sheaf {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20;

class MemoryBudgetTest : public testing::Test {
 protected:
  // Each on a connection of its own, which keeps what it gets.
  bool Takes(std::string_view caller, size_t mebibytes) {
    shares_.emplace_back().Join(budget_, caller, "host");
    return shares_.back().TryHold(mebibytes * kMebibyte).ok();
  }
  int Fills(std::string_view caller, size_t mebibytes) {
    int taken = 0;
    while (taken < 10'000 && Takes(caller, mebibytes)) ++taken;
    return taken;
  }

  const std::shared_ptr<MemoryBudget> budget_ = std::make_shared<MemoryBudget>(MemoryPart{256 * kMebibyte});
  std::list<MemoryBudget::Share> shares_;
};

TEST_F(MemoryBudgetTest, HoldersOfTheLargestAnswersLeaveRoomForOrdinaryOnes) {
  ASSERT_TRUE(Takes("ordinary", 4));
  EXPECT_GE(Fills("large", 128), 1);
  EXPECT_TRUE(Takes("large", 4));
  EXPECT_TRUE(Takes("ordinary", 16));
}

TEST_F(MemoryBudgetTest, ManyStalledReadersLeaveRoomForOneThatNeedsLess) {
  for (int reader = 0; reader < 100; ++reader) std::ignore = Takes(Cat("reader-", reader), 8);
  EXPECT_TRUE(Takes("ordinary", 2));
}

TEST_F(MemoryBudgetTest, ACallerWithManyConnectionsLeavesRoomForAnother) {
  EXPECT_GT(Fills("greedy", 1), 256);
  EXPECT_TRUE(Takes("ordinary", 4));
}

TEST_F(MemoryBudgetTest, AllThatWasHeldIsGivenBack) {
  const int taken = Fills("greedy", 8);
  shares_.clear();
  EXPECT_EQ(Fills("greedy", 8), taken);
}

TEST_F(MemoryBudgetTest, KnownGapOthersCanLeaveNoRoomForOneOfTheLargestAnswers) {
  ASSERT_TRUE(Takes("one", 100));
  ASSERT_TRUE(Takes("another", 100));
  const bool is_taken = Takes("third", 100);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_taken), "is_taken");
}

}  // namespace
}  // namespace sheaf
