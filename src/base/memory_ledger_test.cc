#include "base/memory_ledger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/test_memory_limit.h"

namespace sheaf {
namespace {

constexpr ptrdiff_t kMebibyte = 1 << 20;

size_t TakeAll(MemoryAccount& account, bool is_large) {
  size_t taken = 0;
  while (account.Take(kMebibyte, is_large).ok()) ++taken;
  return taken;
}

TEST(MemoryLedger, WhatIsCountedAndThenMeasuredCountsOnce) {
  const TestMemoryLimit limit(160, 30);
  CountMemory(50 * kMebibyte);
  EXPECT_EQ(MemoryRoom(), 70 * kMebibyte);
  TestMemoryLimit::Set(160, 80);
  EXPECT_EQ(MemoryRoom(), 70 * kMebibyte);
  CountMemory(-50 * kMebibyte);
}

TEST(MemoryLedger, APromiseDoesNotHideWhatIsMeasured) {
  const TestMemoryLimit limit(160, 90);
  CountMemory(50 * kMebibyte);
  TestMemoryLimit::Set(160, 90);
  EXPECT_EQ(MemoryRoom(), 10 * kMebibyte);
  CountMemory(-50 * kMebibyte);
}

TEST(MemoryLedger, RoomComesBackBesideRowsOnceOtherMemoryIsFreed) {
  CountResidentMemory(100 * kMebibyte);
  const TestMemoryLimit limit(160, 150);
  EXPECT_EQ(MemoryRoom(), 0);
  TestMemoryLimit::Set(160, 110);
  EXPECT_EQ(MemoryRoom(), 40 * kMebibyte);
  CountResidentMemory(-100 * kMebibyte);
}

TEST(MemoryLedger, LargeHoldersLeaveRoomForSmallOnesAndAnotherUseAlwaysHasALittle) {
  const TestMemoryLimit limit(512, 30);
  MemoryAccount greedy;
  MemoryAccount other;
  EXPECT_EQ(TakeAll(greedy, /*is_large=*/true), 360);
  EXPECT_EQ(TakeAll(greedy, /*is_large=*/false), 40);
  TestMemoryLimit::Set(256, 256);
  EXPECT_EQ(TakeAll(other, /*is_large=*/false), 2);
  EXPECT_THAT(other.Check(1, false).message(), testing::HasSubstr("0 MiB left of its limit of 256 MiB"));
  greedy.Count(-400 * kMebibyte);
  other.Count(-2 * kMebibyte);
}

}  // namespace
}  // namespace sheaf
