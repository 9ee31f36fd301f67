#include "base/allocator_slack.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <cstdlib>
#include <latch>
#include <thread>
#include <vector>

namespace sheaf {
namespace {

// What the heaps have grown by, after eight threads have each used a large block twice and are still there.
size_t SlackOfIdleThreads() {
  constexpr int kThreads = 8;
  const size_t before = mallinfo2().arena;
  std::latch idle(kThreads);
  std::latch measured(1);
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int time = 0; time < 2; ++time) {
        void* volatile block = ::operator new(size_t{4} << 20);
        ::operator delete(block);
      }
      idle.count_down();
      measured.wait();
    });
  }
  idle.wait();
  const size_t after = mallinfo2().arena;
  measured.count_down();
  return after - std::min(before, after);
}

// In a process of its own, since the setting lasts.
TEST(AllocatorSlackDeathTest, IdleThreadsKeepLittleOfWhatTheyFreed) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto measure = [] {
    BoundAllocatorSlack(uint64_t{256} << 20);
    std::_Exit(SlackOfIdleThreads() < size_t{4} << 20 ? 0 : 1);
  };
  EXPECT_EXIT(measure(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace sheaf
