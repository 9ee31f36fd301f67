#include "cli/commands/reach.h"

#include <gmock/gmock.h>

#include "net/server.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

TEST(Reach, ALeaderOfAnOlderLevelIsNamed) {
  for (const uint32_t level : {kLowestLevel, kHighestLevel}) {
    EventLoop loop("leader");
    Server leader(loop,
                  Security::Insecure({.highest_level = level, .role = Role::kController, .name = "first"}));
    ASSERT_TRUE(leader.Listen("127.0.0.1:0").ok());
    EXPECT_EQ(CheckLeadersLevel("first", {leader.address()}, Security::Insecure()).has_value(),
              level < kHighestLevel);
  }
}

TEST(Reach, TheLossOfANodeThatOnlyTheLeaderDoesNotHearIsRefused) {
  EventLoop loop("node");
  Server node(loop, Security::Insecure({.role = Role::kShard, .name = "cut-off"}));
  ASSERT_TRUE(node.Listen("127.0.0.1:0").ok());
  ClusterStatus status;
  status.nodes.emplace_back().node.info = {"cut-off", node.address()};
  status.nodes.emplace_back().node.info = {"replaced", node.address()};
  EXPECT_THAT(CheckStopped(status, Security::Insecure(), {"cut-off"}).message(), HasSubstr("cut-off"));
  EXPECT_TRUE(CheckStopped(status, Security::Insecure(), {"replaced"}).ok());
  status.nodes.emplace_back().node.info = {"dead", "127.0.0.1:1"};
  EXPECT_TRUE(CheckStopped(status, Security::Insecure(), {"dead", "127.0.0.1:1"}).ok());
  status.nodes[0].up = true;  // with an empty disk
  EXPECT_TRUE(CheckStopped(status, Security::Insecure(), {"cut-off"}).ok());
}

}  // namespace
}  // namespace sheaf
