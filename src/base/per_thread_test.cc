#include "base/per_thread.h"

#include <gtest/gtest.h>

#include <thread>

namespace sheaf {
namespace {

TEST(PerThread, EachThreadHasItsOwnUntilItEnds) {
  using Owner = std::shared_ptr<int>;
  std::weak_ptr<int> watched;
  std::thread([&] {
    PerThread<Owner>() = std::make_shared<int>();
    watched = PerThread<Owner>();
    std::thread([] { EXPECT_EQ(PerThread<Owner>(), nullptr); }).join();
    EXPECT_FALSE(watched.expired());
  }).join();
  EXPECT_TRUE(watched.expired());
}

}  // namespace
}  // namespace sheaf
