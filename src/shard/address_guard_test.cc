#include "shard/address_guard.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace sheaf {
namespace {

class AddressGuardTest : public testing::Test {
 protected:
  AddressGuardTest() {
    guard_.reachability().Route(server_);
    SHEAF_CHECK(server_.Listen("127.0.0.1:0").ok());
  }

  AddressGuard guard_{{.name = "node17"}, Security::Insecure()};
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

TEST_F(AddressGuardTest, OnlyALeadersCallShowsThatControllersMayCall) {
  std::ignore = AddressGuard({.name = "node17", .address = server_.address()}, Security::Insecure()).Check();
  EXPECT_FALSE(guard_.MissesAreFaults());

  std::promise<bool> answered;
  std::future<bool> was_answered = answered.get_future();
  RpcClient leader(loop_, Security::Insecure(), {.expected = AnyOf(Role::kShard)});
  leader.CallMessage<ProcessToken>(
      server_.address(), kGetProcessToken, Empty(), 1min,
      [&](const Result<ProcessToken>& token) { answered.set_value(token.ok()); });
  ASSERT_TRUE(was_answered.get());
  EXPECT_TRUE(guard_.MissesAreFaults());
}

TEST_F(AddressGuardTest, ANodeWhoseAddressLeadsElsewhereSaysSo) {
  AddressGuard astray({.name = "node18", .address = server_.address()}, Security::Insecure());
  ASSERT_TRUE(astray.Check().ok());
  EXPECT_FALSE(astray.MissesAreFaults());  // It does not listen yet.
  astray.Watch([] {});
  for (const Time end = Now() + 1min; !astray.MissesAreFaults(); std::this_thread::sleep_for(1ms))
    ASSERT_LT(Now(), end);
}

}  // namespace
}  // namespace sheaf
