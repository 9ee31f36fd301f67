// Whom the nodes of a large cluster call when all of them have the same reason to. Each new peer is a
// handshake.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/publisher.h"

namespace sheaf::sim {
namespace {

using Called = std::map<std::string, std::set<std::string>>;  // by the caller's address

class CrowdingTest : public testing::Test {
 protected:
  static constexpr uint32_t kShards = 25;
  static constexpr Duration kAmpleTime = 15s;

  CrowdingTest() {
    publisher_.Retire();
    world_.simulator.RunFor(kAmpleTime);
    publisher_.RebuildOnce();
    AwaitPublisher();
    world_.simulator.RunFor(kAmpleTime);
  }

  void TearDown() override { EXPECT_EQ(world_.simulator.failure(), ""); }

  void AwaitPublisher() {
    EXPECT_TRUE(world_.simulator.RunUntil(4 * kAmpleTime, [&] { return publisher_.idle(); }));
    EXPECT_EQ(publisher_.outcome().ToString(), "ok");
  }

  Called TakeCalled() {
    Called called;
    for (const auto& node : world_.nodes) {
      called[node->address()] = node->TakeCalled();
      for (const auto& controller : world_.controllers) called[node->address()].erase(controller->name());
    }
    return called;
  }

  // Those with which a node would still have a connection.
  Called CalledLately() {
    TakeCalled();
    world_.simulator.RunFor(20s);
    return TakeCalled();
  }

  // The next calls that are not among `before`.
  Called TakeDialled(const Called& before) {
    Called dialled = TakeCalled();
    for (auto& [caller, peers] : dialled)
      std::erase_if(peers, [&](const std::string& peer) { return before.at(caller).contains(peer); });
    return dialled;
  }

  static size_t Total(const Called& called) {
    size_t total = 0;
    for (const auto& [caller, peers] : called) total += peers.size();
    return total;
  }

  // Returns the version that the change leaves behind, just before that retires.
  Uid ChangePlan() {
    const Manifest old = world_.checker.newest().Current()->manifest;
    publisher_.Rebalance(old.plan.lanes == 2 ? 3 : 2);
    EXPECT_TRUE(world_.simulator.RunUntil(
        4 * kAmpleTime, [&] { return world_.checker.newest().Current()->manifest.plan != old.plan; }));
    EXPECT_EQ(CountKeepers(old.identity), world_.nodes.size());
    return old.identity;
  }

  void AwaitRetirement(const Uid& version) {
    EXPECT_TRUE(world_.simulator.RunUntil(
        kAmpleTime, [&] { return world_.checker.newest().FindVersion(version) == nullptr; }));
  }

  size_t CountKeepers(const Uid& version) const {
    return std::ranges::count_if(world_.nodes, [&](const auto& node) {
      return std::ranges::count(node->CopiesOnDisk(), version, &CopyKey::version) > 0;
    });
  }

  SimNode& Holder(uint32_t shard, size_t replica) {
    return **std::ranges::find(world_.nodes, world_.checker.newest().Current()->holders[shard][replica],
                               &SimNode::name);
  }

  void CutFromPeers(const SimNode& node) {
    for (const auto& peer : world_.nodes) world_.network.Cut(peer->name(), node.name());
  }

  void KillControllers() {
    for (const auto& controller : world_.controllers) controller->Kill();
  }

  World world_{1, /*print=*/false, Shape{.shards = kShards, .zones = 3, .replace_after = 1h}};
  Publisher publisher_{world_, "publisher"};
};

TEST_F(CrowdingTest, NoNodeCallsEveryShardWhenAnOldPlanRetires) {
  const Called before = CalledLately();
  const Uid old = ChangePlan();
  TakeCalled();
  AwaitRetirement(old);
  world_.simulator.RunFor(5s);
  EXPECT_EQ(CountKeepers(old), 0);
  const Called dialled = TakeDialled(before);
  for (const auto& [caller, peers] : dialled) EXPECT_LE(peers.size(), kShards / 2) << caller;
  EXPECT_LE(Total(dialled), 2 * world_.nodes.size());
}

TEST_F(CrowdingTest, AnOldPlanGoesThoughEachShardHasOnlyItsLastHolderWithinReach) {
  const Uid old = ChangePlan();
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    for (const size_t replica : {0, 1}) CutFromPeers(Holder(shard, replica));
  }
  AwaitRetirement(old);
  world_.simulator.RunFor(kAmpleTime);
  EXPECT_EQ(CountKeepers(old), 2 * kShards);  // those that hear no peer
}

TEST_F(CrowdingTest, AnOldPlanStaysWhileOneShardOfTheNewIsOutOfReach) {
  const Uid old = ChangePlan();
  for (const size_t replica : {0, 1, 2}) CutFromPeers(Holder(kShards - 2, replica));
  AwaitRetirement(old);
  world_.simulator.RunFor(kAmpleTime);
  EXPECT_GE(CountKeepers(old), world_.nodes.size() - 3);  // that shard's holders know of it themselves
  world_.network.MendAll();
  world_.simulator.RunFor(kAmpleTime);
  EXPECT_EQ(CountKeepers(old), 0);
}

TEST_F(CrowdingTest, NoNodeDialsAPeerOrLosesItsLeaseWhileTheLeaderIsBrieflyLost) {
  const Called before = CalledLately();
  KillControllers();
  EXPECT_FALSE(world_.simulator.RunUntil(8s, [&] {
    return std::ranges::any_of(world_.nodes, [](const auto& node) { return MayBeStale(node->health()); });
  }));
  EXPECT_EQ(Total(TakeDialled(before)), 0);
}

TEST_F(CrowdingTest, InALongOutageNodesTurnToStrangersAFewAtATime) {
  const Called before = CalledLately();
  KillControllers();
  std::set<std::string> have_turned;
  for (int second = 0; second < 40; ++second) {
    world_.simulator.RunFor(1s);
    const size_t earlier = have_turned.size();
    for (const auto& [caller, peers] : TakeDialled(before)) {
      if (!peers.empty()) have_turned.insert(caller);
    }
    EXPECT_LE(have_turned.size() - earlier, world_.nodes.size() / 5) << second;
  }
  EXPECT_EQ(have_turned.size(), world_.nodes.size());
}

}  // namespace
}  // namespace sheaf::sim
