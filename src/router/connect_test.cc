// Connecting to servers that will not talk to the client.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "router/fake_cluster.h"

namespace sheaf {
namespace {

using ::testing::HasSubstr;

class ConnectTest : public testing::Test {
 protected:
  std::string Listening(const Hello& hello) {
    Server& server = *servers_.emplace_back(std::make_unique<Server>(loop_, Security::Insecure(hello)));
    SHEAF_CHECK(server.Listen("127.0.0.1:0").ok());
    return server.address();
  }
  std::string Stranger(Role role) { return Listening({.cluster = {.name = "west"}, .role = role}); }

  Status Connect(const std::string& addresses, std::chrono::milliseconds timeout = 1h) {
    SHEAF_TRY(WriteFile(folder_.path() + "/client.toml", "insecure = true\ncluster = 'east'\n" + addresses));
    return Client::Connect({.cluster = folder_.path(), .connect_timeout = timeout}).status();
  }

  TempDir folder_;
  EventLoop loop_{"strangers"};
  std::vector<std::unique_ptr<Server>> servers_;
};

TEST_F(ConnectTest, ItFailsWithoutWaitingOnceEveryServerHasRefused) {
  std::string seeds;
  for (int i = 0; i < 12; ++i) seeds += Cat("'", Stranger(Role::kShard), "',");
  const Status status = Connect(Cat("seeds = [", seeds, "]\nrouters = ['", Stranger(Role::kRouter), "']\n"));
  EXPECT_EQ(status.code(), Code::kUnavailable);
  EXPECT_THAT(status.message(), HasSubstr("west"));

  const std::string newer = Listening(
      {.lowest_level = kHighestLevel + 1, .highest_level = kHighestLevel + 1, .role = Role::kShard});
  EXPECT_THAT(Connect(Cat("seeds = ['", newer, "']\n")).message(), HasSubstr("upgrade the older one"));
}

TEST_F(ConnectTest, ItMayBeWillingToWaitForEver) {
  const FakeCluster cluster;
  EXPECT_EQ(Connect(Cat("seeds = ['", cluster.nodes[0]->address(), "']\n"), std::chrono::milliseconds::max())
                .message(),
            "");
}

TEST_F(ConnectTest, StrangersDoNotHideTheOneSeedOfItsOwnCluster) {
  const FakeCluster cluster;
  std::string seeds = Cat("'", cluster.nodes[0]->address(), "',");
  for (int i = 0; i < 30; ++i) seeds += Cat("'", Stranger(Role::kShard), "',");
  const Status status = Connect(Cat("seeds = [", seeds, "]\n"));
  EXPECT_TRUE(status.ok()) << status.ToString();
}

TEST_F(ConnectTest, ADenialSpeaksOnlyForItsOwnAddress) {
  Server denier(loop_, Security::Insecure({.role = Role::kShard}));
  denier.Handle(kGetView, kReadRight, [](const Bytes&, const Responder& responder) {
    responder.Fail({Code::kPermissionDenied, "another authority's"});
  });
  denier.AllowUnfounded({kGetView});
  ASSERT_TRUE(denier.Listen("127.0.0.1:0").ok());
  const FakeCluster cluster;
  const std::string seeds = Cat("seeds = ['", denier.address(), "'");
  EXPECT_EQ(Connect(seeds + "]\n").code(), Code::kPermissionDenied);
  for (int i = 0; i < 20; ++i)
    EXPECT_EQ(Connect(Cat(seeds, ", '127.0.0.1:1', '", cluster.nodes[0]->address(), "']\n")).message(), "");
}

}  // namespace
}  // namespace sheaf
