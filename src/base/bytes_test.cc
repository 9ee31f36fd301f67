#include "base/bytes.h"

#include <gtest/gtest.h>
#include <sanitizer/asan_interface.h>

#include "base/sanitizers.h"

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

}  // namespace
}  // namespace sheaf
