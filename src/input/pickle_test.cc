#include "input/pickle.h"

#include <gtest/gtest.h>

#include <string>

namespace sheaf {
namespace {

// Sizes, offsets and memos are most of what a checkpoint of many ranks has.
TEST(Pickle, RepeatedNumbersAndMemosHardlyCountTowardsTheLimit) {
  constexpr size_t kNumbers = 9'000'000;
  std::string bytes = "]";
  for (size_t i = 0; i < kNumbers; ++i) {
    bytes += {'K', static_cast<char>(i % 100), '\x94', 'a'};  // A number, which is noted and appended.
  }
  bytes += '.';
  const Result<Pickle> pickle = Pickle::Parse(bytes);
  ASSERT_TRUE(pickle.ok()) << pickle.status().message();
  EXPECT_EQ(pickle->root().Item(kNumbers - 1).Count(), 99);
  EXPECT_EQ(&pickle->root().Item(7), &pickle->root().Item(107));
}

}  // namespace
}  // namespace sheaf
