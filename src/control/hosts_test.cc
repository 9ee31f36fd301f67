#include "control/hosts.h"

#include "control/test_cluster.h"
#include "planner/sizing.h"

namespace sheaf {
namespace {

using testing::UnorderedElementsAre;

class HostsTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* name : {"x", "y", "z"}) cluster_.AddNode(name);
    ASSERT_THAT(cluster_.Publish(TestCluster::Replace("one")), IsVersion(1));
    replicas_ = cluster_.Saved().replicas[0];
    SetFull(true);
  }

  void SetFull(bool is_full) {
    for (const std::string& name : replicas_) {
      FakeNode& node = cluster_.nodes.at(name);
      node.memory_limit_bytes = 1'000'000;
      node.memory_bytes = is_full ? node.memory_limit_bytes : 0;
      node.refusal = is_full ? Status(Code::kNoSpace, "full") : Status();
      node.stalled = false;
    }
    cluster_.Run(2s);
  }

  // The full nodes send their rows, and then make no copy.
  DraftRef WriteRebalance() {
    const DraftRef draft = *cluster_.Write(TestCluster::Rebalance("grow", 2));
    cluster_.RunUntil([&] { return !cluster_.Saved().drafts.at(0).parts.empty(); });
    for (const std::string& name : replicas_) cluster_.nodes.at(name).stalled = true;
    return draft;
  }

  std::vector<std::string> AskedFirst() {
    const View view = MakeView(cluster_.Saved());
    std::vector<std::string> names;
    for (const uint32_t node : std::span(view.Newest()->holders[0]).first(3))
      names.push_back(view.nodes[node].name);
    return names;
  }

  TestCluster cluster_{1};
  std::vector<std::string> replicas_;
};

TEST_F(HostsTest, ReadersAskThemFirstUntilTheReplicasHaveTheirShare) {
  ASSERT_THAT(cluster_.Commit(WriteRebalance()), IsVersion(2));
  cluster_.Elect();
  cluster_.Run(5s);
  EXPECT_THAT(AskedFirst(), UnorderedElementsAre("x", "y", "z"));
  SetFull(false);
  cluster_.RunUntil([&] { return cluster_.Saved().members.at("x").hosted.empty(); });
  EXPECT_EQ(AskedFirst(), replicas_);
}

TEST_F(HostsTest, ADryRunCountsOnThem) {
  BeginDraft request = TestCluster::Rebalance("grow", 2);
  request.dry_run = true;
  EXPECT_EQ(cluster_.Call<DraftStatus>(kBeginDraft, request)->error.code(), Code::kOk);
  request.shards = 1;
  EXPECT_EQ(cluster_.Call<DraftStatus>(kBeginDraft, request)->error.code(), Code::kNoSpace);
}

TEST_F(HostsTest, OneCopyIsNotDurable) {
  for (const char* name : {"u", "v", "w"}) cluster_.AddNode(name);
  cluster_.Run(2s);
  const DraftRef draft = WriteRebalance();
  const Catalog saved = cluster_.Saved();
  const std::vector<std::string> hosts = ActingReplicas(saved, saved.drafts[0].holders[0], 0);
  for (const std::string& name : {hosts[0], hosts[1]}) {
    ASSERT_FALSE(Lists(saved.replicas[0], name) || Lists(saved.replicas[1], name));
    cluster_.nodes.at(name).running = false;
  }
  EXPECT_THAT(cluster_.Commit(draft), FailsWith(Code::kUnavailable, "shard 0 has 1 durable"));
}

TEST_F(HostsTest, ADeadOneIsReplaced) {
  ASSERT_THAT(cluster_.Commit(WriteRebalance()), IsVersion(2));
  for (const std::string& name : replicas_)
    cluster_.nodes[name].short_of_memory_for[cluster_.Saved().Current()->manifest.identity];
  cluster_.AddNode("spare");
  cluster_.nodes["x"].running = false;
  cluster_.Run(70s);
  EXPECT_TRUE(cluster_.Holds("spare", 2, 0));
  EXPECT_TRUE(cluster_.Saved().members.at("spare").hosted.contains(0));
}

TEST_F(HostsTest, TheirRefusalsDoNotStopARollbackThatTwoReplicasHold) {
  ASSERT_THAT(cluster_.Commit(WriteRebalance()), IsVersion(2));
  cluster_.nodes[replicas_[0]].running = false;
  for (const std::string& name : replicas_)
    cluster_.nodes[name].short_of_memory_for[cluster_.Saved().Current()->manifest.identity];
  SetFull(false);
  for (const char* name : {"x", "y", "z"}) cluster_.nodes[name].refusal = {Code::kNoSpace, "full"};
  EXPECT_THAT(cluster_.Publish(TestCluster::Rollback("back", 1)), IsVersion(3));
}

// Two full shards in the zones a, b and c are doubled. Returns the zones of each old shard's hosts.
std::vector<std::string> ZonesOfHosts(std::string_view new_zones) {
  TestCluster cluster(2);
  for (auto& [name, node] : cluster.nodes) node.description.info.zone = "abc"[node.description.wish->replica];
  cluster.rows_in_next_table = 10'000'000;
  EXPECT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  const Manifest manifest = cluster.Saved().Current()->manifest;
  const uint64_t share = ShardMemory(manifest.plan, manifest.tables, 0);
  for (auto& [name, node] : cluster.nodes) node.memory_bytes = share;
  for (size_t i = 0; i < new_zones.size(); ++i) cluster.AddNode(Cat("new", i), std::string(1, new_zones[i]));
  for (auto& [name, node] : cluster.nodes) node.memory_limit_bytes = share + (share / 5);
  cluster.Run(2s);
  EXPECT_TRUE(cluster.Write(TestCluster::Rebalance("grow", 4)).ok());
  std::vector<std::string> zones(2);
  for (const auto& [name, member] : cluster.Saved().members) {
    for (const uint32_t shard : member.hosted) zones.at(shard) += member.node.info.zone;
  }
  return zones;
}

TEST(Hosts, AreDealtTogetherAndNeverAllInOneZone) {
  EXPECT_THAT(ZonesOfHosts("aaaabc"), UnorderedElementsAre("aab", "aac"));
  EXPECT_THAT(ZonesOfHosts("aaaaab"), UnorderedElementsAre("", ""));
}

}  // namespace
}  // namespace sheaf
