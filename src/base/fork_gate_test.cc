#include "base/fork_gate.h"

#include <gtest/gtest.h>

#include <future>

namespace sheaf {
namespace {

// At exit, OpenSSL frees its tables once this wait has ended.
TEST(ForkGate, KnownGapAnExitGoesOnBesideAThreadThatHasStalledInTheLibrary) {
  std::future<void> waited;
  const HoldForks stalled;
  waited = std::async(std::launch::async, AwaitLoopTurns);
  EXPECT_EQ(waited.wait_for(60s), std::future_status::ready);
}

}  // namespace
}  // namespace sheaf
