// In which order a node fetches its copies, and what it says of its progress.
#include "sim/test_nodes.h"

namespace sheaf::sim {
namespace {

class NodeRepairTest : public NodeTest {
 protected:
  // A copy of 1,000 rows takes 8 s.
  NodeRepairTest() {
    options_.repair_bytes_per_s = 2000;
    network_.Listen("nobody", life_, [this](uint16_t, const Bytes& request, const ReplyTask& reply) {
      const Heartbeat heartbeat = *Decode<Heartbeat>(request);
      if (heartbeat.node.info.name == "a") report_ = heartbeat;
      reply(Encode(HeartbeatReply{.session = 1}));
    });
    StartNodes();
  }

  bool Gets(const Uid& version) {
    return simulator_.RunUntil(10 * kAmpleTime, [&] { return nodes_[0]->Serves({version, 0}); });
  }

  bool Advances() {
    const std::optional<uint64_t> before = report_.copies.at(0).progress;
    simulator_.RunFor(3s);
    return report_.copies.at(0).progress != before;
  }

  // Only its peers get the rows.
  Uid PublishPast(const TestRows& rows) {
    const Uid version = control_.Open(ChangeKind::kPatch, rows);
    TellAll();
    for (const size_t node : {1, 2}) {
      EXPECT_TRUE(Call(node, kWriteRows, Encode(control_.Rows())).ok());
      EXPECT_TRUE(Call(node, kFinishUpload, Encode(control_.Tally())).ok());
    }
    control_.Seal();
    TellAll();
    simulator_.RunFor(1s);
    control_.Publish();
    TellAll();
    return version;
  }

  Heartbeat report_;
};

TEST_F(NodeRepairTest, CountsProgressOnlyWhileRowsArriveAndSaysWhenItIsOutrun) {
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(2000, 0));
  for (const size_t node : {1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
  WipeAndStart(0);
  TellAll();
  simulator_.RunFor(kAmpleTime);
  EXPECT_FALSE(Advances());
  for (const size_t node : {1, 2}) nodes_[node]->Start();
  simulator_.RunFor(5s);
  EXPECT_TRUE(Advances());
  PublishPast(CountingRows(1000, 5));
  EXPECT_FALSE(report_.copies.at(0).is_outrun);
  ASSERT_TRUE(Gets(first));
  EXPECT_TRUE(Advances());
  EXPECT_TRUE(report_.copies.at(0).is_outrun);
}

TEST_F(NodeRepairTest, TellsADutyThatIsNewFromOneThatItHadAtItsStart) {
  Publish(ChangeKind::kReplace, CountingRows(2000, 0));
  WipeAndStart(0);
  simulator_.RunFor(10s);
  EXPECT_EQ(report_.copies.at(0).state, CopyState::kWorking);
  EXPECT_EQ(report_.copies.at(0).origin, DutyOrigin::kUnknown);
  simulator_.RunFor(2 * kAmpleTime);
  PublishPast(CountingRows(2000, 5));
  simulator_.RunFor(2s);
  EXPECT_EQ(report_.copies.at(0).origin, DutyOrigin::kNew);
}

TEST_F(NodeRepairTest, ARepairThatOnlyEverStartsAgainCountsNoProgressUntilItGetsFurther) {
  Publish(ChangeKind::kReplace, CountingRows(10'000, 0));
  WipeAndStart(0);
  simulator_.RunFor(30s);
  for (int interruptions = 1; interruptions <= 10; ++interruptions) {
    for (const size_t node : {1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
    simulator_.RunFor(3 * kAmpleTime);
    for (const size_t node : {1, 2}) nodes_[node]->Start();
    simulator_.RunFor(6s);
    EXPECT_EQ(Advances(), interruptions < 8) << interruptions;
  }
  simulator_.RunFor(30s);
  EXPECT_TRUE(Advances());
}

TEST_F(NodeRepairTest, SealingOnlyTheTablesThatADraftReplacesIsNoProgress) {
  const Uid base = Publish(ChangeKind::kReplace, CountingRows(10, 0));
  for (const size_t node : {1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
  WipeAndStart(0);
  control_.Open(ChangeKind::kReplace, CountingRows(10, 100));
  TellAll();
  simulator_.RunFor(kAmpleTime);
  ASSERT_TRUE(Call(0, kWriteRows, Encode(control_.Rows())).ok());
  ASSERT_TRUE(Call(0, kFinishUpload, Encode(control_.Tally())).ok());
  control_.Seal();
  control_.catalog.drafts[0].base = base;
  TellAll();
  simulator_.RunFor(kAmpleTime);
  ASSERT_EQ(nodes_[0]->CopiesOnDisk().size(), 1);
  EXPECT_EQ(report_.copies.at(0).progress, 0);
}

TEST_F(NodeRepairTest, FetchesTheCurrentVersionFirstWheneverItsPeersReturn) {
  const Uid older = Publish(ChangeKind::kReplace, CountingRows(500, 1000));
  const Uid current = Publish(ChangeKind::kReplace, CountingRows(500, 2000));
  for (Duration away = 1s; away < 20s; away += 1300ms) {
    for (const size_t node : {1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
    WipeAndStart(0);
    TellAll();
    simulator_.RunFor(away);
    for (const size_t node : {1, 2}) nodes_[node]->Start();
    ASSERT_TRUE(Gets(current));
    EXPECT_FALSE(nodes_[0]->Serves({older, 0})) << away / 1ms;
    ASSERT_TRUE(Gets(older));
  }
}

TEST_F(NodeRepairTest, ASmallModelDoesNotWaitForTheTransferOfALargeOne) {
  const Uid large = Publish(ChangeKind::kReplace, CountingRows(5000, 1000));
  const Uid small = Seal(ChangeKind::kReplace, CountingRows(10, 9000));
  control_.Publish();
  Catalog& catalog = control_.catalog;
  catalog.versions.back().manifest.model = "small";
  catalog.versions.back().manifest.model_serial = catalog.models["small"].serial = 1;
  TellAll();
  simulator_.RunFor(kAmpleTime);
  WipeAndStart(0);
  ASSERT_TRUE(Gets(small));
  EXPECT_FALSE(nodes_[0]->Serves({large, 0}));
}

TEST_F(NodeRepairTest, AShortageOfRoomOutlivesTheVersionThatMetIt) {
  Publish(ChangeKind::kReplace, CountingRows(1000, 0));
  nodes_[0]->set_memory_limit(5000);
  WipeAndStart(0);
  simulator_.RunFor(2 * kAmpleTime);
  PublishPast({{1, 7}});
  control_.RetireOldest();
  TellAll();
  EXPECT_TRUE(simulator_.RunUntil(
      5s, [&] { return report_.copies.size() == 1 && report_.copies[0].short_of_space_for > kAmpleTime; }));
}

TEST_F(NodeRepairTest, AnEmptyCopyStillReleasesOlderRowsAfterEveryDiskWasReplacedInTurn) {
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(10, 0));
  Publish(ChangeKind::kReplace, {});
  Publish(ChangeKind::kReplace, {});
  for (size_t node = 0; node < nodes_.size(); ++node) {
    WipeAndStart(node);
    simulator_.RunFor(kAmpleTime);
  }
  control_.RetireOldest();
  TellAll();
  simulator_.RunFor(kAmpleTime);
  for (const auto& node : nodes_) EXPECT_FALSE(node->CopiesOnDisk().contains({first, 0}));
}

TEST_F(NodeRepairTest, AMissedDeltaDoesNotWaitForTheTransferOfAnOlderVersion) {
  const Uid older = Publish(ChangeKind::kReplace, CountingRows(5000, 1000));
  const Uid current = Publish(ChangeKind::kReplace, CountingRows(100, 9000));
  WipeAndStart(0);
  ASSERT_TRUE(Gets(current));
  simulator_.RunFor(1s);
  ASSERT_TRUE(Gets(PublishPast({{1, 7}})));
  EXPECT_FALSE(nodes_[0]->Serves({older, 0}));
  EXPECT_TRUE(Gets(older));
}

}  // namespace
}  // namespace sheaf::sim
