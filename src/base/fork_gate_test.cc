#include "base/fork_gate.h"

#include <gtest/gtest.h>

#include <future>

namespace sheaf {
namespace {

// At exit, OpenSSL may free its tables only once this wait has succeeded.
TEST(ForkGate, AnExitLearnsOfAThreadThatHasStalledInTheLibrary) {
  {
    const HoldForks stalled;
    EXPECT_FALSE(std::async(std::launch::async, AwaitLoopTurns).get());
  }
  EXPECT_TRUE(std::async(std::launch::async, AwaitLoopTurns).get());
}

}  // namespace
}  // namespace sheaf
