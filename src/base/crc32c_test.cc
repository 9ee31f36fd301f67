#include "base/crc32c.h"

#include <gtest/gtest.h>

#include <string_view>
#include <vector>

#include "base/hash.h"

namespace sheaf {
namespace {

TEST(Crc32c, GivesTheStandardValueWithAndWithoutTheProcessorsHelp) {
  EXPECT_EQ(~Crc32c(UINT32_MAX, AsBytes("123456789")), 0xe3069283);
  constexpr std::string_view kText =
      "Rows may have any number of bytes, and begin at any address, so each such case is compared.";
  for (size_t first = 0; first <= kText.size(); ++first)
    EXPECT_EQ(Crc32c(7, AsBytes(kText.substr(first))), PortableCrc32c(7, AsBytes(kText.substr(first))));
}

TEST(Crc32c, IsTheSameForLongRowsThatAreFolded) {
  std::vector<std::byte> bytes;
  while (bytes.size() < 1100) {
    const auto crc = static_cast<uint32_t>(Mix(bytes.size()));
    bytes.push_back(static_cast<std::byte>(crc));
    ASSERT_EQ(Crc32c(crc, bytes), PortableCrc32c(crc, bytes)) << bytes.size();
#ifdef __x86_64__
    if (!__builtin_cpu_supports("pclmul")) continue;
    ASSERT_EQ(ThreeWayCrc32c(crc, bytes), PortableCrc32c(crc, bytes)) << bytes.size();
#endif
  }
}

}  // namespace
}  // namespace sheaf
