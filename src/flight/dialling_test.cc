// The order and pace of a reader's dials, in a cluster of real size.
#include "flight/dialling.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

namespace sheaf {
namespace {

using ::testing::Each;
using ::testing::Lt;
using ::testing::SizeIs;

// Replica r of shard s is the peer r * kShards + s, and lies in zone r. The routers come after the nodes.
class DiallingTest : public testing::Test, private Transport {
 protected:
  static constexpr PeerId kLane = 30, kShards = 120, kReplicas = 3, kRouter = kShards * kReplicas;

  explicit DiallingTest(Dialling::Room room = {}) : dialling_(*this, contacts_, room, 1) {
    auto peers = std::make_shared<std::vector<Peer>>(kRouter + tuning::kRoutersKept);
    for (PeerId peer = 0; peer < peers->size(); ++peer)
      (*peers)[peer] = {.info = {.name = Cat(peer)},
                        .kind = peer < kRouter ? PeerKind::kNode : PeerKind::kRouter};
    dialling_.SetPeers(peers, now_);
  }

  // The shards beyond its lane are standbys.
  void Want(PeerId shards) {
    std::vector<Dialling::Wish> wishes;
    for (PeerId node = 0; node < kRouter; ++node) {
      if (node % kShards >= shards) continue;
      wishes.push_back(
          {node, node < kShards ? std::nullopt : std::optional(node - kShards), node % kShards >= kLane});
    }
    dialling_.Want({kRouter, kRouter + 1, kRouter + 2}, tuning::kRoutersKept, wishes);
  }

  // With `calls_all`, a call to each shard has nowhere to go until a replica is open.
  void Wait(Duration time, bool calls_all = false) {
    for (const Time until = now_ + time; now_ < until; now_ += 1ms) {
      for (const auto& [peer, at] : std::map(greets_at_)) {
        if (at > now_) continue;
        greets_at_.erase(peer);
        dialling_.OnOpen(peer, now_);
      }
      dialling_.Advance(now_);
      for (PeerId shard = 0; calls_all && shard < kShards; ++shard) {
        if (LinksTo(shard) == 0)
          dialling_.NeedOneOf(std::array{shard, shard + kShards, shard + (2 * kShards)}, now_);
      }
    }
  }

  size_t LinksTo(PeerId shard) const {
    size_t links = 0;
    for (PeerId node = shard; node < kRouter; node += kShards) links += contacts_[node].is_open ? 1 : 0;
    return links;
  }
  std::vector<size_t> LinksToEach(PeerId from, PeerId until) const {
    std::vector<size_t> links;
    for (PeerId shard = from; shard < until; ++shard) links.push_back(LinksTo(shard));
    return links;
  }

  Time now_ = Time() + 1h;
  Duration node_greeting_ = 1ms;
  Duration router_greeting_ = 1ms;
  bool is_first_zone_cut_ = false;
  std::set<PeerId> paused_;
  std::vector<PeerId> node_dials_, router_dials_;

 private:
  Status Open(PeerId peer, const Peer& /*server*/) override {
    (peer < kRouter ? node_dials_ : router_dials_).push_back(peer);
    if (ReachesMachine(peer) && !paused_.contains(peer))
      greets_at_[peer] = now_ + (peer < kRouter ? node_greeting_ : router_greeting_);
    return {};
  }
  void Close(PeerId peer) override { greets_at_.erase(peer); }
  bool ReachesMachine(PeerId peer) const override { return !is_first_zone_cut_ || peer >= kShards; }
  void Send(PeerId /*peer*/, uint64_t /*number*/, const Bytes& /*call*/) override {}
  void Flush(std::span<const PeerId> /*last*/) override {}
  void Poll() override {}

  std::map<PeerId, Time> greets_at_;
  Hedging hedging_;
  Pacing pacing_{1};
  Contacts contacts_{*this, hedging_, pacing_, /*defences=*/true, 1};
  Dialling dialling_;
};

TEST_F(DiallingTest, AnIdleClusterIsLinkedAtOnce) {
  Want(kLane);
  Wait(100ms);
  EXPECT_THAT(LinksToEach(0, kLane), Each(kReplicas));
  EXPECT_THAT(router_dials_, SizeIs(tuning::kRoutersKept));
}

TEST_F(DiallingTest, InACrowdOneRouterAndOneReplicaOfEachShardComeLongBeforeTheRest) {
  node_greeting_ = router_greeting_ = 200ms;
  Want(kLane);
  Wait(4s);
  EXPECT_THAT(LinksToEach(0, kLane), Each(1));
  EXPECT_THAT(node_dials_, SizeIs(kLane));
  EXPECT_THAT(router_dials_, SizeIs(Lt(tuning::kRoutersKept)));

  node_greeting_ = router_greeting_ = 1ms;
  Wait(10s);
  EXPECT_THAT(LinksToEach(0, kLane), Each(kReplicas));
}

TEST_F(DiallingTest, ServersThatGreetNobodyDrawEverFewerDials) {
  node_greeting_ = router_greeting_ = 1h;
  Want(kLane);
  Wait(1s);
  Wait(8s, /*calls_all=*/true);
  EXPECT_THAT(node_dials_, SizeIs(Lt(kLane + tuning::kDialsAtOnce)));
}

TEST_F(DiallingTest, ACrowdAtTheRoutersIsNoReasonToDialTheShardsBehindThem) {
  node_greeting_ = 100ms;
  router_greeting_ = 8s;
  Want(kLane);
  Wait(1s);
  Wait(6s, /*calls_all=*/true);
  EXPECT_THAT(LinksToEach(kLane, kShards), Each(0));
}

TEST_F(DiallingTest, ButPausedRoutersAre) {
  router_greeting_ = 1h;
  Want(kLane);
  Wait(2s);
  Wait(50ms, /*calls_all=*/true);
  EXPECT_THAT(LinksToEach(kLane, kShards), Each(1));
}

TEST_F(DiallingTest, PausedNodesHoldUpNoOtherShardForLong) {
  paused_ = {0, 1, 2, 3};
  Want(kLane);
  Wait(600ms);
  EXPECT_THAT(LinksToEach(0, 4), Each(testing::Ge(1)));
  EXPECT_THAT(LinksToEach(4, kLane), Each(testing::Ge(1)));
}

TEST_F(DiallingTest, AShardBehindTheRoutersGetsOneLinkWhicheverReplicaAnswers) {
  paused_ = {kLane};
  Want(kShards);
  Wait(20s);
  EXPECT_THAT(LinksToEach(kLane, kShards), Each(1));
}

TEST_F(DiallingTest, AZoneThatIsCutOffLeavesTheOthersInReach) {
  is_first_zone_cut_ = true;
  Want(kLane);
  Wait(3s);
  EXPECT_THAT(LinksToEach(0, kLane), Each(2));
}

class NarrowDiallingTest : public DiallingTest {
 protected:
  NarrowDiallingTest() : DiallingTest({.usual = (kLane * kReplicas) + tuning::kRoutersKept, .most = 1000}) {}
};

TEST_F(NarrowDiallingTest, LinksThatCallsOnceNeededGiveTheirRoomBackToTheLanesSpares) {
  Want(kLane);
  Wait(3s);
  ASSERT_THAT(LinksToEach(0, kLane), Each(kReplicas));
  Wait(10ms, /*calls_all=*/true);
  ASSERT_THAT(LinksToEach(0, kLane), Each(Lt(kReplicas)));
  Wait(10s);
  EXPECT_THAT(LinksToEach(0, kLane), Each(kReplicas));
}

}  // namespace
}  // namespace sheaf
