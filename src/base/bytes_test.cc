#include "base/bytes.h"

#include <gtest/gtest.h>

#include "base/sanitizers.h"

namespace sheaf {
namespace {

void Touch(std::byte* address) { *static_cast<volatile std::byte*>(address) = {}; }

TEST(BytesDeathTest, AddressSanitizerSeesWritesPastTheEndAndAfterRelease) {
  if (!kAddressSanitizer) GTEST_SKIP() << "runs under make test-asan";
  EXPECT_DEATH(Touch(Buffer(100).data() + 100), "heap-buffer-overflow");
  std::byte* released = Buffer(100).data();
  EXPECT_DEATH(Touch(released), "heap-use-after-free");
}

}  // namespace
}  // namespace sheaf
