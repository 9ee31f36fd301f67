#include "control/init.h"

#include "control/test_cluster.h"
#include "protocol/control_client.h"

namespace sheaf {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;

class Founding : public ::testing::Test, protected TestCluster {
 protected:
  using TestCluster::Run;

  Founding() : TestCluster(1) { needs_init = false; }

  Result<Bytes> RunInit(const Init& request = {.from_one = true}) { return CallOnce(kInit, request); }

  void EraseEtcd() {
    etcd.Restore({});
    Elect();
    Run(5s);
  }

  // Every disk is away, and empty nodes fill the seats.
  void ReplaceEverything() {
    for (auto& [name, node] : nodes) node.running = false;
    for (const char* name : {"new0", "new1", "new2"}) AddNode(name);
    EraseEtcd();
  }
};

TEST_F(Founding, NothingButInitFoundsOrChangesACluster) {
  AddNode("spare");
  Run(1min);
  EXPECT_THAT(Publish(Replace("one")), FailsWith(Code::kUnavailable, "sheaf init"));
  EXPECT_THAT(Publish(Rollback("back", 1)), FailsWith(Code::kUnavailable, "sheaf init"));
  const auto is_refused = FailsWith(Code::kConflict, "sheaf init");
  EXPECT_THAT(CallOnce(kKeepVersions, KeepVersions{3}), is_refused);
  EXPECT_THAT(CallOnce(kLimitCaller, LimitCaller{"ranker", 5}), is_refused);
  EXPECT_THAT(CallOnce(kChangeNode, ChangeNode{"s0r0", NodeAction::kDrain}), is_refused);
  EXPECT_THAT(CallOnce(kRecover, Recover{.accept_loss = {"s0r0"}}), is_refused);
  EXPECT_THAT(CallOnce(kCancelDraft, CancelDraft{{{}, "one"}}), FailsWith(Code::kNotLeader, "sheaf init"));
  EXPECT_THAT(GetStatus().warnings, Contains(kNotFounded));
  EXPECT_TRUE(Saved().stamp.cluster.empty());

  ASSERT_TRUE(RunInit().ok());
  for (const auto& [name, node] : nodes) EXPECT_EQ(node.stored.stamp.cluster, Saved().stamp.cluster);
  EXPECT_THAT(GetStatus().warnings, IsEmpty());
  EXPECT_THAT(Publish(Replace("one")), IsVersion(1));
}

TEST_F(Founding, NeedsARightToEveryModel) {
  EXPECT_EQ(CallOnce(kInit, Init(), ModelScope{{"ads"}}).status().code(), Code::kPermissionDenied);
}

TEST_F(Founding, EmptyNodesFoundNoSecondClusterAndTheFirstHealsUnaided) {
  ASSERT_TRUE(RunInit().ok());
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  ReplaceEverything();
  Wipe("s0r0");
  Wipe("s0r1");
  Run(1min);
  EXPECT_THAT(Publish(Replace("two")), FailsWith(Code::kUnavailable, "no catalog yet"));
  EXPECT_EQ(CheckKnowsVersions(GetStatus()).code(), Code::kUnavailable);

  Restart("s0r2");
  Run(5s);
  EXPECT_EQ(GetStatus().version, 1U);
}

TEST_F(Founding, TheSameCallSucceedsAgainUnderAnyLeaderAndAnotherIsRefused) {
  const Init first{.ticket = {.attempt = {1, 1}}};
  ASSERT_TRUE(RunInit(first).ok());
  const Uid cluster = Saved().stamp.cluster;
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(RunInit(first).ok());
    EXPECT_THAT(RunInit(), FailsWith(Code::kConflict, cluster.ToString()));
    EraseEtcd();
  }
  EXPECT_EQ(Saved().stamp.cluster, cluster);
}

TEST_F(Founding, IsRefusedWhileOnlyEtcdOrOnlyOneNodeHasACatalog) {
  ASSERT_TRUE(RunInit().ok());
  const KvRange backup = etcd.Backup();
  ReplaceEverything();
  etcd.Restore(backup);
  Elect();
  Run(5s);
  EXPECT_THAT(RunInit(), FailsWith(Code::kConflict, "already exists"));

  ReplaceEverything();
  Restart("s0r1");
  Run(5s);
  EXPECT_THAT(RunInit(), FailsWith(Code::kConflict, "already exists"));
}

TEST_F(Founding, WaitsForANodeThatDiedBeforeItSentItsCatalog) {
  ASSERT_TRUE(RunInit().ok());
  ReplaceEverything();
  nodes.at("s0r0").sends_catalogs = false;
  Restart("s0r0");
  Run(1s);
  nodes.at("s0r0").running = false;
  Run(1min);
  EXPECT_THAT(RunInit(), FailsWith(Code::kNotLeader, "s0r0 has a cluster's catalog"));
}

TEST_F(Founding, WaitsForANodeThatHasYetToReadItsDisk) {
  AddNode("spare").witness = {};
  Run(1min);
  EXPECT_THAT(RunInit(), FailsWith(Code::kNotLeader, "spare has yet to read its disk"));
}

TEST_F(Founding, WaitsForALiveNodeInEverySeat) {
  nodes.at("s0r1").running = false;
  Run(1min);
  EXPECT_THAT(RunInit(), FailsWith(Code::kNotLeader, "2 seats are taken"));
  AddNode("spare");
  Run(1s);
  EXPECT_TRUE(RunInit().ok());
}

TEST_F(Founding, WheneverTheLeaderDiesARepeatLeavesOneCluster) {
  for (int steps = 0; steps < 12; ++steps) {
    for (const auto& [name, node] : nodes) Wipe(name);
    EraseEtcd();
    Send(kInit, Init{.from_one = true});
    for (int step = 0; step < steps; ++step) Step();
    const Uid witnessed = nodes.at("s0r0").witness.stored.cluster;
    Elect();
    EXPECT_EQ(Call<Empty>(kInit, Init{.from_one = true}).ok(), witnessed.empty());
    EXPECT_TRUE(witnessed.empty() || Saved().stamp.cluster == witnessed);
    EXPECT_THAT(Publish(Replace("one")), IsVersion(1));
  }
}

TEST_F(Founding, TheOnlyWitnessOfAnInterruptedInitJoinsTheClusterOfTheNext) {
  nodes.at("s0r1").syncs_witness = nodes.at("s0r2").syncs_witness = false;
  Send(kInit, Init());
  Run(1s);
  ASSERT_FALSE(nodes.at("s0r0").witness.stored.cluster.empty());
  ReplaceEverything();
  ASSERT_TRUE(RunInit().ok());
  Restart("s0r0");
  Run(5s);
  EXPECT_EQ(nodes.at("s0r0").known.stamp.cluster, Saved().stamp.cluster);
}

TEST_F(Founding, AClusterWithNoVersionDoesNotGiveWay) {
  ASSERT_TRUE(RunInit().ok());
  const Uid first = Saved().stamp.cluster;
  ReplaceEverything();
  ASSERT_TRUE(RunInit().ok());
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Restart("s0r0");
  Run(5s);
  EXPECT_EQ(nodes.at("s0r0").known.stamp.cluster, first);
  EXPECT_THAT(GetStatus().recovery.foreign, ElementsAre(Field(&ForeignNode::name, "s0r0")));
}

TEST_F(Founding, TheFirstNumberComesFromTheNodesClocks) {
  constexpr int64_t kUnixS = 1'800'000'000;
  for (auto& [name, node] : nodes) node.vitals.unix_s = kUnixS;
  Run(1s);
  ASSERT_TRUE(RunInit({}).ok());
  const uint64_t first = Saved().next_number;
  EXPECT_EQ(first / 10'000, kUnixS / 10);
  EXPECT_THAT(Publish(Replace("one")), IsVersion(first));
}

TEST_F(Founding, ADrainFromBeforeTheFirstPublishOutlastsEtcd) {
  AddNode("spare");
  Run(1s);
  const ChangeNode drain{"s0r0", NodeAction::kDrain};
  ASSERT_FALSE(CallOnce(kChangeNode, drain).ok()) << "only etcd would have it";
  ASSERT_TRUE(RunInit().ok());
  ASSERT_TRUE(CallOnce(kChangeNode, drain).ok());
  EraseEtcd();
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  EXPECT_FALSE(Holds("s0r0", 1, 0));
}

TEST_F(Founding, TheFirstPublishWaitsForNoDeadSpareWhoeverRestarts) {
  AddNode("spare");
  Run(1s);
  ASSERT_TRUE(RunInit().ok());
  nodes.at("spare").running = false;
  Restart("s0r0");
  Elect();
  EXPECT_THAT(Publish(Replace("one")), IsVersion(1));
}

TEST_F(Founding, TheFirstPublishWaitsForNoDeadReplicaWhoeverJoins) {
  ASSERT_TRUE(RunInit().ok());
  nodes.at("s0r1").running = false;
  Elect();
  AddNode("spare");
  Run(20s);
  EXPECT_THAT(GetStatus().recovery.awaited, IsEmpty());
  EXPECT_THAT(Publish(Replace("one")), IsVersion(1));
}

}  // namespace
}  // namespace sheaf
