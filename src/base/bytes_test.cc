#include "base/bytes.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <unistd.h>

#include <latch>
#include <thread>
#include <vector>

#include "base/sanitizers.h"
#include "base/test_memory_limit.h"

namespace sheaf {
namespace {

TEST(BytesTest, IsPooledUnlessThatWouldHideOverrunsAndLateUsesFromAddressSanitizer) {
  const std::byte* released = Buffer(100).data();
  Buffer held(100);
  if constexpr (kAddressSanitizer) {
    EXPECT_FALSE(__asan_address_is_poisoned(held.data() + 99));
    EXPECT_TRUE(__asan_address_is_poisoned(held.data() + 100));
    EXPECT_TRUE(__asan_address_is_poisoned(released));
  } else {
    EXPECT_EQ(held.data(), released);
  }
}

TEST(BytesTest, NoPageOfANewBlockIsLeftForASocketsReadToMap) {
  if (kAddressSanitizer) GTEST_SKIP() << "nothing is pooled";
  const auto page = static_cast<size_t>(getpagesize());
  std::vector<Buffer> held(32);  // more than the heap has to spare
  for (Buffer& buffer : held) {
    buffer = Buffer(size_t{256} << 10);
    for (size_t at = 0; at < buffer.size(); at += page) {
      std::byte* const byte = buffer.data() + at;
      unsigned char state = 0;
      ASSERT_EQ(mincore(byte - (reinterpret_cast<uintptr_t>(byte) % page), page, &state), 0);
      ASSERT_EQ(state & 1, 1) << at;
    }
  }
}

TEST(BytesTest, ThePoolsOfManyThreadsTogetherKeepAnEighthOfTheMemory) {
  constexpr int kThreads = 64;
  const TestMemoryLimit limit(64);
  const auto allocated = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const size_t before = allocated();
  std::latch begun(kThreads);
  std::latch idle(kThreads);
  std::latch measured(1);
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      Bytes::OwnPool();
      begun.arrive_and_wait();
      std::ignore = Buffer(size_t{256} << 10);
      idle.count_down();
      measured.wait();
    });
  }
  idle.wait();
  EXPECT_LT(allocated(), before + (size_t{8} << 20));
  measured.count_down();
}

TEST(BytesTest, ABlockTakenUnderALoanIsTheLendersAndGoesBackToIt) {
  Bytes::EmptyPool();
  const std::byte* const own = Buffer(1000).data();
  Buffer taken;
  std::thread([&taken, &pool = Bytes::OwnPool()] {
    {
      const Bytes::PoolLoan loan(pool);
      taken = Buffer(1000);
    }
    EXPECT_NE(&Bytes::OwnPool(), &pool);
  }).join();
  if (kAddressSanitizer) return;  // nothing is pooled
  EXPECT_EQ(taken.data(), own);
  taken = Buffer();
  std::thread([own] { EXPECT_NE(Buffer(1000).data(), own); }).join();
  EXPECT_EQ(Buffer(1000).data(), own);
}

}  // namespace
}  // namespace sheaf
