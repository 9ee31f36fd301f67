// When a node says that the next one may be restarted.
#include "sim/test_nodes.h"

namespace sheaf::sim {
namespace {

using testing::HasSubstr;

class NodeReadyTest : public NodeTest {
 protected:
  // A copy of 1,000 rows takes 8 s.
  NodeReadyTest() { options_.repair_bytes_per_s = 2000; }

  void StartLeader() {
    network_.Listen("nobody", life_, [this](uint16_t, const Bytes&, const ReplyTask& reply) {
      reply(Encode(HeartbeatReply{
          .session = 1, .vouches = vouches_, .absent_peers = absent_, .witnesses_lost = witnesses_lost_}));
    });
  }

  std::string WhyUnready(size_t node) { return nodes_[node]->agent().Ready().message(); }

  bool BecomesReady(size_t node) {
    return simulator_.RunUntil(5 * kAmpleTime, [&] { return WhyUnready(node).empty(); });
  }
  bool StaysReady(size_t node) {
    return !simulator_.RunUntil(kAmpleTime, [&] { return !WhyUnready(node).empty(); });
  }

  // Returns whether the node said at any moment that it was serving.
  bool LoadHalfway(size_t node) {
    nodes_[node]->Start();
    nodes_[node]->Delay(Lane::kStore, 2 * kAmpleTime);
    bool has_served = false;
    for (Duration passed{}; passed < kAmpleTime; passed += 10us) {
      simulator_.RunFor(10us);
      has_served = has_served || nodes_[node]->health() == Health::kServing;
    }
    return has_served;
  }

  void Roll(bool wipe) {
    for (size_t node = 0; node < nodes_.size(); ++node) {
      nodes_[node]->Kill(/*power_cut=*/true);
      if (wipe) nodes_[node]->disk().Wipe();
      nodes_[node]->Start();
      ASSERT_TRUE(BecomesReady(node)) << WhyUnready(node);
    }
  }

  void Send(uint16_t type, const Bytes& message, const std::vector<size_t>& nodes = {0, 1, 2}) {
    for (const size_t node : nodes) ASSERT_TRUE(Call(node, type, message).ok());
  }

  Uid Open(const TestRows& rows = CountingRows(10, 100)) {
    const Uid draft = control_.Open(ChangeKind::kReplace, rows);
    TellAll();
    return draft;
  }

  void ExpectAllSeal(const Uid& draft) {
    control_.Seal();
    TellAll();
    simulator_.RunFor(kAmpleTime);
    for (size_t node = 0; node < nodes_.size(); ++node) EXPECT_EQ(Read(node, draft), "101");
  }

  std::set<std::string> absent_;
  bool vouches_ = false;
  bool witnesses_lost_ = false;
};

TEST_F(NodeReadyTest, ARollOntoEmptyDisksKeepsEveryVersionAndASealedDraft) {
  StartNodes();
  const Uid older = Publish(ChangeKind::kReplace, CountingRows(1000, 1000));
  const Uid current = Publish(ChangeKind::kReplace, CountingRows(1000, 2000));
  const Uid sealed = Seal(ChangeKind::kReplace, CountingRows(1000, 3000));
  for (size_t node = 0; node < nodes_.size(); ++node) Restart(node);  // So none has its uploads.
  Roll(/*wipe=*/true);
  for (size_t node = 0; node < nodes_.size(); ++node)
    EXPECT_EQ(Cat(Read(node, older), ' ', Read(node, current), ' ', Read(node, sealed)), "1001 2001 3001");
}

// The draft may have to be sealed again, on another publisher's version.
TEST_F(NodeReadyTest, ANodeThatLostTheUploadsOfASealedDraftIsUnreadyUntilThatEnds) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 1000));
  const Uid sealed = Seal(ChangeKind::kPatch, {{1, 7}});
  Restart(0);
  EXPECT_FALSE(BecomesReady(0));
  EXPECT_THAT(WhyUnready(0), HasSubstr("open draft"));
  control_.Publish();
  TellAll();
  EXPECT_TRUE(BecomesReady(0));
  EXPECT_EQ(Read(0, sealed), "7");
}

TEST_F(NodeReadyTest, ServesTheCurrentVersionFirstButIsReadyOnlyWithAll) {
  StartNodes();
  const Uid older = Publish(ChangeKind::kReplace, CountingRows(10, 1000));
  const Uid current = Publish(ChangeKind::kReplace, CountingRows(10, 2000));
  nodes_[0]->Kill(/*power_cut=*/true);
  LoadHalfway(0);
  EXPECT_EQ(nodes_[0]->health(), Health::kServing);
  EXPECT_EQ(Read(0, current), "2001");
  EXPECT_EQ(Read(0, older), kRefused);
  EXPECT_THAT(WhyUnready(0), HasSubstr("loading"));
  ASSERT_TRUE(BecomesReady(0));
  EXPECT_EQ(Read(0, older), "1001");
}

TEST_F(NodeReadyTest, AnOldDiskIsNotCalledServingBeforeItHasCaughtUp) {
  StartNodes();
  const Uid older = Publish(ChangeKind::kReplace, CountingRows(10, 1000));
  nodes_[0]->Kill(/*power_cut=*/true);
  const Uid current = Publish(ChangeKind::kReplace, CountingRows(10, 2000));
  EXPECT_FALSE(LoadHalfway(0));
  EXPECT_EQ(nodes_[0]->health(), Health::kBehind);
  EXPECT_EQ(Read(0, older), "1001");
  EXPECT_EQ(Read(0, current), kRefused);
  ASSERT_TRUE(BecomesReady(0));
  EXPECT_EQ(Read(0, current), "2001");
}

TEST_F(NodeReadyTest, ARollHandsOnTheRowsOfAnOpenDraft) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 0));
  const Uid draft = Open();
  Roll(/*wipe=*/false);  // It has no rows to wait for yet.
  Send(kWriteRows, Encode(control_.Rows()));
  Send(kFinishUpload, Encode(control_.Tally()));
  Roll(/*wipe=*/false);
  ExpectAllSeal(draft);
}

TEST_F(NodeReadyTest, AnUploadThatWasUnderWayIsAwaitedAndThenRegained) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 0));
  const Uid draft = Open();
  Send(kWriteRows, Encode(control_.Rows()));
  Restart(2);
  EXPECT_THAT(WhyUnready(2), HasSubstr("open draft"));
  Send(kFinishUpload, Encode(control_.Tally()));  // The writer has not noticed the restart.
  ASSERT_TRUE(BecomesReady(2));
  Roll(/*wipe=*/false);
  ExpectAllSeal(draft);
}

TEST_F(NodeReadyTest, ARollHandsOnAPartThatHasNoRowsForTheShard) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 0));
  const Uid draft = Open();
  const Uid sparse = {4, 4};
  Send(kWriteRows, Encode(control_.Rows()));
  Send(kFinishUpload, Encode(control_.Tally()));
  Send(kFinishUpload, Encode(FinishUpload{.draft = draft, .upload = sparse}));
  Roll(/*wipe=*/false);
  control_.catalog.drafts[0].part_count = 2;
  control_.catalog.drafts[0].parts[1].upload = sparse;
  ExpectAllSeal(draft);
}

TEST_F(NodeReadyTest, AnUnfinishedAttemptIsAwaitedUntilTheCatalogHasOneThatWasOpenedLater) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 0));
  Open();
  WriteRows finished = control_.Rows();
  finished.part = 0;
  WriteRows unfinished = finished;
  unfinished.upload = {4, 4};
  unfinished.opened = Ticket{.count = 2};
  for (const WriteRows& rows : {unfinished, finished}) Send(kWriteRows, Encode(rows));
  Send(kFinishUpload, Encode(control_.Tally()));
  Part& standing = control_.catalog.drafts[0].parts[0];
  standing = {.upload = finished.upload, .opened = {.count = 1}, .contested = true};
  TellAll();
  Restart(2);
  EXPECT_FALSE(BecomesReady(2));
  standing.opened.count = 3;
  TellAll();
  EXPECT_TRUE(BecomesReady(2)) << WhyUnready(2);
}

TEST_F(NodeReadyTest, AnEmptiedNodeWithNoRoomForItsCopyIsUnreadyThoughItHasLostItsSeat) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(1000, 0));
  control_.catalog.replica_count = 2;
  control_.catalog.replicas = {{"b", "c"}};
  TellAll();
  nodes_[0]->set_memory_limit(1000);
  WipeAndStart(0);
  EXPECT_FALSE(BecomesReady(0));
  EXPECT_THAT(WhyUnready(0), HasSubstr("short of memory"));
}

TEST_F(NodeReadyTest, ADeadWritersRowsAreAwaitedUntilTheDraftEnds) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 0));
  Open();
  Send(kWriteRows, Encode(control_.Rows()));
  Restart(2);
  EXPECT_FALSE(BecomesReady(2));
  control_.catalog.drafts.clear();
  TellAll();
  EXPECT_TRUE(BecomesReady(2));
}

TEST_F(NodeReadyTest, AColdStartDoesNotWaitForRowsThatEveryNodeLost) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 0));
  Open();
  Send(kWriteRows, Encode(control_.Rows()));
  for (const bool is_sealing : {false, true}) {
    if (is_sealing) control_.Seal();
    TellAll();
    simulator_.RunFor(kAmpleTime);
    for (const auto& node : nodes_) node->Kill(/*power_cut=*/true);
    for (const auto& node : nodes_) node->Start();
    TellAll();
    for (size_t node = 0; node < nodes_.size(); ++node) EXPECT_TRUE(BecomesReady(node)) << WhyUnready(node);
  }
}

TEST_F(NodeReadyTest, AVersionThatNoPeerHasIsExcusedAlsoWhileOneIsAway) {
  StartNodes();
  control_.Open(ChangeKind::kReplace, CountingRows(10, 0));
  control_.Seal();
  control_.Publish();
  TellAll();
  ASSERT_TRUE(BecomesReady(0)) << WhyUnready(0);
  nodes_[1]->Kill(/*power_cut=*/false);
  EXPECT_TRUE(StaysReady(0)) << WhyUnready(0);
}

TEST_F(NodeReadyTest, ASilentPeersVersionIsAwaitedUntilALeaderCallsItAbsentAndAgainOnItsReturn) {
  StartLeader();
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(1000, 1000));
  nodes_[2]->Kill(/*power_cut=*/false);
  for (const size_t node : {0, 1}) WipeAndStart(node);
  TellAll();
  EXPECT_FALSE(BecomesReady(0));
  absent_ = {"c"};
  ASSERT_TRUE(BecomesReady(0)) << WhyUnready(0);
  absent_.clear();  // A new leader begins to count again.
  EXPECT_TRUE(StaysReady(0));
  nodes_[2]->Start();
  EXPECT_FALSE(StaysReady(0));
  ASSERT_TRUE(BecomesReady(0));
  EXPECT_EQ(Read(0, version), "1001");
}

TEST_F(NodeReadyTest, AWitnessWithANewDiskWaitsUntilALeaderReplacesItOrSaysThatItCannot) {
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 0));
  const std::vector<std::function<void()>> ends = {[&] { control_.catalog.witnesses = {{"b", {9, 9}}}; },
                                                   [&] { witnesses_lost_ = true; }};
  for (const auto& end : ends) {
    witnesses_lost_ = false;
    control_.catalog.witnesses = {{"a", {9, 9}}};
    TellAll();
    simulator_.RunFor(kAmpleTime);
    for (const bool has_proof : {false, true}) {
      vouches_ = has_proof;
      Restart(0);
      EXPECT_THAT(WhyUnready(0), HasSubstr("former disk"));
    }
    end();
    TellAll();
    EXPECT_TRUE(BecomesReady(0)) << WhyUnready(0);
  }
}

TEST_F(NodeReadyTest, TheLastNodeStaysReady) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 0));
  Open();
  for (const size_t node : {1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
  EXPECT_TRUE(StaysReady(0)) << WhyUnready(0);
  EXPECT_EQ(nodes_[0]->health(), Health::kCutOff);
}

TEST_F(NodeReadyTest, ANodeThatAPublishOutrunsIsUnreadyAndSoIsOneThatIsGivenAShard) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 0));
  const Uid version = Open(CountingRows(1000, 1000));
  Send(kWriteRows, Encode(control_.Rows()), {1, 2});
  Send(kFinishUpload, Encode(control_.Tally()), {1, 2});
  control_.Seal();
  TellAll();
  simulator_.RunFor(3s);
  control_.Publish();
  TellAll();
  ASSERT_EQ(Read(0, version), kRefused);
  ASSERT_TRUE(BecomesReady(0)) << WhyUnready(0);
  EXPECT_EQ(Read(0, version), "1001");

  // As a spare does that is given a seat.
  control_.catalog.replica_count = 2;
  VersionRecord& record = control_.catalog.versions.back();
  record.holders = control_.catalog.replicas = {{"b", "c"}};
  record.released = {{"a"}};
  TellAll();
  EXPECT_TRUE(StaysReady(0));
  record.holders = {{"b", "c", "a"}};
  record.released = {{}};
  TellAll();
  EXPECT_THAT(WhyUnready(0), HasSubstr("fetching version 2"));
}

TEST_F(NodeReadyTest, ANodeWaitsUntilItsAddressIsRecordedAndReached) {
  Status reached(Code::kUnavailable, "the name is stale");
  options_.check_reached = [&](const Catalog&) { return reached; };
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 0));
  EXPECT_EQ(WhyUnready(0), "the name is stale");
  std::string& listed = control_.catalog.members["a"].node.info.address;
  listed = "old-host";
  TellAll();
  reached = {};
  EXPECT_FALSE(BecomesReady(0));
  EXPECT_THAT(WhyUnready(0), HasSubstr("new address"));
  listed = infos_[0].address;
  TellAll();
  EXPECT_TRUE(BecomesReady(0));
}

TEST_F(NodeReadyTest, ANodeWaitsUntilItsMachineIsRecorded) {
  StartNodes();
  std::string& listed = control_.catalog.members["a"].node.machine;
  const std::string machine = std::exchange(listed, "former");
  Publish(ChangeKind::kReplace, CountingRows(10, 0));
  EXPECT_FALSE(BecomesReady(0));
  listed = machine;
  TellAll();
  EXPECT_TRUE(BecomesReady(0));
}

}  // namespace
}  // namespace sheaf::sim
