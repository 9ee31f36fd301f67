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

TEST(BytesTest, IsExtendedInPlaceOnlyWhereNoOtherSliceCouldSeeIt) {
  const std::string before(Bytes::kRoomBefore, '<');
  const auto extend = [&](const Bytes& bytes) {
    return bytes.Between(AsBytes(before).first<Bytes::kRoomBefore>(), AsBytes(">>"));
  };
  Bytes bytes = Bytes::Copy(AsBytes(std::string(256, 'x'))).Slice(0, 255);
  EXPECT_TRUE(extend(bytes).empty());
  EXPECT_TRUE(extend(bytes.Slice(0, 3)).empty());
  EXPECT_EQ(AsText(bytes), std::string(255, 'x'));

  bytes = bytes.Slice(0, 3);
  for (int time = 0; time < 2; ++time) {
    const Bytes whole = extend(bytes);
    EXPECT_EQ(AsText(whole), before + "xxx>>");
    EXPECT_EQ(whole.data() + before.size(), bytes.data());
    EXPECT_TRUE(extend(bytes).empty());
  }
  bytes = bytes.Slice(1, 2);
  EXPECT_TRUE(extend(bytes).empty());
  EXPECT_TRUE(extend({}).empty());
}

}  // namespace
}  // namespace sheaf
