#include "routing/peers.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

TEST(AddStandby, KeepsAPeerOfAnotherZoneOnlyIfTheFirstFewHaveNone) {
  std::vector<Peer> peers;
  for (const char* zone : {"a", "a", "a", "a", "b", "b"}) peers.push_back({.info = {.zone = zone}});
  std::vector<PeerId> ranked = {0, 1, 2, 3, 4, 5};
  EXPECT_EQ(AddStandby(ranked, 3, peers, ""), 3);
  EXPECT_EQ(AddStandby(ranked, 5, peers, "a"), 5);
  EXPECT_EQ(AddStandby(std::span(ranked).first(4), 3, peers, "a"), 3) << "there is no other zone";
  EXPECT_EQ(ranked, (std::vector<PeerId>{0, 1, 2, 3, 4, 5}));
  EXPECT_EQ(AddStandby(ranked, 3, peers, "a"), 4);
  EXPECT_EQ(ranked, (std::vector<PeerId>{0, 1, 2, 4, 3, 5}));
}

TEST(OrderByPreference, AnEnginesThreadsShareAFirstChoiceAndSplitItsLoadWhenItFails) {
  const std::vector<Peer> peers = {{.info = {.zone = "a"}}, {.info = {.zone = "b"}}, {.info = {.zone = "c"}}};
  for (const std::string zone : {"", "b"}) {
    for (uint64_t turn = 0; turn < 6; ++turn) {
      std::vector<PeerId> even = {0, 1, 2};
      std::vector<PeerId> odd = even;
      OrderByPreference(even, peers, zone, turn, 0);
      OrderByPreference(odd, peers, zone, turn, 1);
      EXPECT_EQ(even[0], zone.empty() ? turn % 3 : 1);
      EXPECT_EQ(odd, std::vector({even[0], even[2], even[1]}));
    }
  }
}

class PeerTableTest : public testing::Test {
 protected:
  std::string AddressOf(PeerId peer) const {
    const std::optional<SocketAddress>& address = table_.peers()[peer].address;
    return address ? address->ToString() : "none";
  }

  const std::vector<NodeInfo> nodes_ = {{.name = "a", .address = "host-a:7000"}};
  std::string name_server_says_ = "127.0.0.1:7000";
  PeerTable table_{[this](const std::string&) { return SocketAddress::Resolve(name_server_says_); }};
  Time now_ = Time() + 1h;
};

TEST_F(PeerTableTest, KeepsAnAddressWhileNamesCannotBeLookedUp) {
  table_.Update(nodes_);
  name_server_says_ = "";
  table_.Update(nodes_);
  EXPECT_FALSE(table_.ResolveAgain(0, now_));
  EXPECT_EQ(AddressOf(0), "127.0.0.1:7000");
}

TEST_F(PeerTableTest, FollowsANameThatMovesWithoutAskingTooOften) {
  table_.Update(nodes_);
  EXPECT_FALSE(table_.ResolveAgain(0, now_));
  name_server_says_ = "127.0.0.2:7000";
  EXPECT_FALSE(table_.ResolveAgain(0, now_ + 10ms));
  EXPECT_TRUE(table_.ResolveAgain(0, now_ + 1s));
  EXPECT_EQ(AddressOf(0), "127.0.0.2:7000");
}

TEST_F(PeerTableTest, ForgetsTheAddressOfANodeThatHasLeft) {
  table_.Update(nodes_);
  table_.Update({});
  EXPECT_FALSE(table_.ResolveAgain(0, now_));
  EXPECT_EQ(AddressOf(0), "none");
}

}  // namespace
}  // namespace sheaf
