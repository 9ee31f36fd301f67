#include "base/thread_times.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/thread.h"

namespace sheaf {
namespace {

TEST(ThreadTimes, ThreadsThatShareAProcessorKeepEachOtherWaiting) {
  const int processor = AllowedCpus().front();
  const auto share_it = [&] { ASSERT_TRUE(PinThread({&processor, 1}).ok()); };
  const std::jthread rival([&](const std::stop_token& stop) {
    share_it();
    while (!stop.stop_requested()) continue;
  });
  std::jthread([&] {
    share_it();
    const Time began = Now();
    const ThreadTimes before = TimesOfThisThread();
    ThreadTimes after = before;
    while (after.kept_waiting == before.kept_waiting && Now() < began + 1min) after = TimesOfThisThread();
    EXPECT_GT(after.kept_waiting, before.kept_waiting);
    EXPECT_GT(after.worked, before.worked);
    EXPECT_LT(after.kept_waiting - before.kept_waiting, Now() - began + 1s);
  }).join();
}

}  // namespace
}  // namespace sheaf
