#include "shard/address_guard.h"

#include <gtest/gtest.h>

#include <future>

namespace sheaf {
namespace {

class AddressGuardTest : public testing::Test {
 protected:
  AddressGuardTest() {
    AddressGuard({.name = "node17"}, Security::Insecure()).Route(server_);
    SHEAF_CHECK(server_.Listen("127.0.0.1:0").ok());
  }

  EventLoop loop_{"node"};
  Server server_{loop_, Security::Insecure({.role = Role::kShard, .name = "node17"})};
};

TEST_F(AddressGuardTest, ACloneThatIsRunningFindsTheRealNode) {
  std::promise<void> taken;
  const std::future<void> was_taken = taken.get_future();
  AddressGuard clone({.name = "node17", .address = server_.address()}, Security::Insecure());
  clone.Watch([&] { taken.set_value(); });
  was_taken.wait();
  EXPECT_EQ(clone.Stop().code(), Code::kConflict);
}

TEST_F(AddressGuardTest, ANodeOfAnotherNameIsNoReasonToStop) {
  EXPECT_TRUE(
      AddressGuard({.name = "node18", .address = server_.address()}, Security::Insecure()).Check().ok());
}

}  // namespace
}  // namespace sheaf
