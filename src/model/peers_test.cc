#include "model/peers.h"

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

TEST(PeerTable, APeerKeepsItsNumberWhenItMovesAndARouterOfTheSameNameIsAnother) {
  PeerTable table;
  const PeerId node = table.Add({.name = "a", .address = "here:1"}, PeerKind::kNode);
  EXPECT_NE(table.Add({.name = "a", .address = "here:2"}, PeerKind::kRouter), node);
  EXPECT_EQ(table.Add({.name = "a", .address = "there:1"}, PeerKind::kNode), node);
  EXPECT_EQ(table.peers()[node].info.address, "there:1");
}

}  // namespace
}  // namespace sheaf
