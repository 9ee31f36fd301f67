// Scripted situations for the node agent.
#include <gtest/gtest-spi.h>

#include "model/read_messages.h"
#include "protocol/draft_messages.h"
#include "protocol/leader_notice.h"
#include "protocol/restored_catalog.h"
#include "shard/restored_folder.h"
#include "shard/store_values.h"
#include "sim/test_nodes.h"
#include "store/test_util.h"

namespace sheaf::sim {
namespace {

using testing::HasSubstr;

TEST_F(NodeTest, ServesASealedVersionBeforeItHearsOfTheCommit) {
  StartNodes();
  const Uid version = Seal(ChangeKind::kReplace, CountingRows(10, 100));
  EXPECT_EQ(Read(0, version, {9, 10, 9}), "109 missing 109");
  EXPECT_TRUE(Decode<GetViewReply>(*Call(0, kGetView, Encode(GetViewRequest())))->view->versions.empty());
}

TEST_F(NodeTest, StoresAtOnceThatItHasBecomeAHolder) {
  StartNodes();
  control_.catalog.replica_count = 2;
  control_.catalog.replicas = {{"a", "b"}};
  control_.Open(ChangeKind::kReplace, CountingRows(10, 100));
  control_.Seal();
  control_.Publish();
  TellAll();
  simulator_.RunFor(kAmpleTime);

  control_.catalog.replicas = {{"a", "c"}};
  control_.catalog.versions[0].holders = {{"a", "c", "b"}};
  TellAll();
  simulator_.RunFor(1s);
  EXPECT_EQ(ReadStoredCatalog(nodes_[2]->disk())->stamp, control_.catalog.stamp);
}

TEST_F(NodeTest, RefusesWhatItCannotAnswerExactly) {
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  EXPECT_EQ(Read(0, {version.high + 1, version.low}), kRefused);
  EXPECT_EQ(ShowReply(Call(0, kShardCall, CallFor(version, {1}, /*shard=*/1))), kRefused);
  EXPECT_EQ(ShowReply(Call(0, kShardCall, CallFor(version, {1}, 0, /*table=*/1))), "invalid_argument");
  EXPECT_EQ(ShowReply(Call(0, kShardCall, CallFor(version, {1}).Slice(0, 40))), "invalid_argument");
  EXPECT_TRUE(Call(0, kShardCall, {})->empty());
}

TEST_F(NodeTest, AServingThreadCanGiveTheViewWithoutTheAgent) {
  StartNodes();
  const Bytes request = Encode(GetViewRequest());
  EXPECT_FALSE(nodes_[0]->agent().TryView(request).has_value());
  for (uint64_t number = 1; number <= 2; ++number) {
    Publish(ChangeKind::kReplace, CountingRows(10, number));
    const Result<GetViewReply> reply =
        Decode<GetViewReply>(nodes_[0]->agent().TryView(request).value_or(Bytes()));
    ASSERT_TRUE(reply.ok());
    EXPECT_EQ(reply->view.value_or(View()).newest_number(), number);
  }
}

TEST_F(NodeTest, TellsWritersWhyItTakesNoRows) {
  StartNodes();
  control_.Open(ChangeKind::kReplace, CountingRows(10, 100));
  const WriteRows rows = control_.Rows();
  EXPECT_EQ(Call(0, kWriteRows, Encode(rows)).status().code(), Code::kUnavailable);

  TellAll();
  WriteRows stray = rows;
  stray.shard = 1;
  EXPECT_EQ(Call(0, kWriteRows, Encode(stray)).status().code(), Code::kNotFound);
  stray = rows;
  stray.batches[0].table = "other";
  EXPECT_THAT(Call(0, kWriteRows, Encode(stray)).status().message(), HasSubstr("no rows for table other"));

  control_.catalog.drafts.clear();
  TellAll();
  EXPECT_EQ(Call(0, kWriteRows, Encode(rows)).status().code(), Code::kCancelled);
}

TEST_F(NodeTest, RefusesADraftThatWouldNotFitWithTheShortfall) {
  options_.memory_limit_bytes = MemoryForRows(1500, sizeof(uint64_t));
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(1000, 100));
  control_.Open(ChangeKind::kReplace, CountingRows(1000, 200));
  TellAll();
  simulator_.RunFor(kAmpleTime);
  EXPECT_THAT(Call(0, kWriteRows, Encode(control_.Rows())).status().message(),
              HasSubstr("short of memory by"));
  EXPECT_EQ(Read(0, version), "101");
}

TEST_F(NodeTest, ADraftFindsTheRoomOfAVersionThatTheSameCatalogRetires) {
  options_.memory_limit_bytes = MemoryForRows(25'000, sizeof(uint64_t));
  StartNodes();
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(10'000, 100));
  Publish(ChangeKind::kReplace, CountingRows(10'000, 200));
  control_.catalog.versions.erase(control_.catalog.versions.begin());
  control_.catalog.discarded.Add(SerialOf(first));
  control_.Open(ChangeKind::kReplace, CountingRows(10'000, 300));
  TellAll();
  simulator_.RunFor(kAmpleTime);
  for (size_t node = 0; node < nodes_.size(); ++node)
    EXPECT_EQ(Call(node, kWriteRows, Encode(control_.Rows())).status().message(), "");
}

TEST_F(NodeTest, DeletesOnARecordAndNotBecauseAListLacksAVersion) {
  StartNodes();
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  Publish(ChangeKind::kReplace, CountingRows(10, 200));
  control_.catalog.versions.erase(control_.catalog.versions.begin());
  TellAll();
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(0, first), "101");

  control_.catalog.discarded.Add(SerialOf(first));
  TellAll();
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(0, first), kRefused);
  EXPECT_EQ(nodes_[0]->CopiesOnDisk().size(), 1);
}

// The record of the retirement cannot be stored until something is deleted.
TEST_F(NodeTest, ARetirementFreesAFullDisk) {
  StartNodes();
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(1000, 100));
  const Uid second = Publish(ChangeKind::kReplace, CountingRows(1000, 200));
  nodes_[0]->disk().SetCapacity(nodes_[0]->disk().TotalBytes());
  control_.RetireOldest();
  TellAll();
  simulator_.RunFor(kAmpleTime);
  EXPECT_TRUE(nodes_[0]->CatalogOnDisk().discarded.Contains(SerialOf(first)));
  Restart(0);
  EXPECT_EQ(Read(0, second), "201");
}

TEST_F(NodeTest, RefusesAnOlderEpochAfterAPowerCut) {
  StartNodes();
  control_.catalog.stamp.revision.epoch = 5;
  TellAll();
  simulator_.RunFor(2s);
  for (const auto& node : nodes_) node->Kill(/*power_cut=*/true);
  nodes_[0]->Start();
  control_.catalog.stamp.revision = {4, 1000};
  TellAll();
  EXPECT_EQ(nodes_[0]->agent().catalog().stamp.revision.epoch, 5);
}

TEST_F(NodeTest, ShowsANewVersionToAReaderThatKnowsALostEpoch) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  const Revision lost{control_.catalog.stamp.revision.epoch + 1, 0};
  EXPECT_TRUE(Decode<GetViewReply>(*Call(0, kGetView, Encode(GetViewRequest{lost, 0})))->view);
  EXPECT_FALSE(Decode<GetViewReply>(*Call(0, kGetView, Encode(GetViewRequest{lost, 1})))->view);
}

TEST_F(NodeTest, AVersionThatAReaderHasSeenSurvivesAPowerCut) {
  StartNodes();
  Seal(ChangeKind::kReplace, CountingRows(10, 100));
  control_.Publish();
  const Bytes news = Encode(control_.News());
  ASSERT_TRUE(Call(0, kCompareCatalogs, news).ok());
  EXPECT_EQ(Decode<GetViewReply>(*Call(0, kGetView, Encode(GetViewRequest())))->view->versions.size(), 1);
  nodes_[0]->Kill(/*power_cut=*/true);
  EXPECT_EQ(nodes_[0]->CatalogOnDisk().stamp.published, 1);
}

TEST_F(NodeTest, ANodeThatWasAwayShowsNoViewUntilItHasAskedItsPeers) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  nodes_[2]->Kill(/*power_cut=*/false);
  Publish(ChangeKind::kReplace, CountingRows(10, 200));
  nodes_[2]->Start();
  const Bytes request = Encode(GetViewRequest());
  EXPECT_EQ(Call(2, kGetView, request).status().code(), Code::kUnavailable);
  simulator_.RunFor(1s);
  EXPECT_EQ(Decode<GetViewReply>(*Call(2, kGetView, request))->view->Newest()->manifest.number, 2);
}

class TwoHistoriesTest : public NodeTest {
 protected:
  // The stray has gone on in epoch 9. The others were restored, and go on in epoch 5 with higher numbers.
  void Part(size_t stray, uint64_t strays_version = 1, bool stamps = false) {
    constexpr Uid kRestored{7, 7};
    for (const NodeInfo& info : infos_) control_.catalog.witnesses.push_back({info.name, {1, 1}});
    StartNodes();
    Publish(ChangeKind::kReplace, CountingRows(10, 100));
    const Catalog snapshot = control_.catalog;
    for (const bool is_stray : {true, false}) {
      for (size_t node = 0; node < nodes_.size(); ++node) {
        if (nodes_[node]->running()) nodes_[node]->Kill(/*power_cut=*/true);
        if ((node == stray) != is_stray) continue;
        ASSERT_TRUE(is_stray || !stamps || StampFolder(nodes_[node]->disk(), kRestored).ok());
        nodes_[node]->Start();
      }
      simulator_.RunFor(kAmpleTime);  // They believe a caller only once they have found nobody better.
      control_.catalog = snapshot;
      ASSERT_TRUE(is_stray || !stamps || Refound(control_.catalog, kRestored).ok());
      control_.catalog.just_restored = false;
      control_.catalog.lineage.Succeed(snapshot.stamp);
      control_.catalog.stamp.revision.epoch = is_stray ? 9 : 5;
      control_.catalog.stamp.published = is_stray ? strays_version : 999;
      control_.catalog.next_number = control_.catalog.stamp.published + 1;
      TellAll();
      simulator_.RunFor(kAmpleTime);
    }
  }
};

TEST_F(TwoHistoriesTest, TheOneWithLowerNumbersFallsSilentWhateverItsBallot) {
  Part(2);
  nodes_[2]->Start();
  simulator_.RunFor(kAmpleTime);
  const Bytes request = Encode(GetViewRequest());
  EXPECT_TRUE(Call(0, kGetView, request).ok());
  EXPECT_TRUE(Call(1, kGetView, request).ok());
  EXPECT_EQ(Call(2, kGetView, request).status().code(), Code::kUnavailable);
}

TEST_F(TwoHistoriesTest, AStrayWithHigherNumbersAndBallotsSilencesNoStampedNode) {
  Part(2, /*strays_version=*/2000, /*stamps=*/true);
  nodes_[2]->Start();
  simulator_.RunFor(kAmpleTime);
  for (const size_t node : {0, 1}) {
    const Result<Bytes> reply = Call(node, kGetView, Encode(GetViewRequest()));
    ASSERT_TRUE(reply.ok()) << reply.status().message();
    EXPECT_EQ(Decode<GetViewReply>(*reply)->view.value_or(View()).published, 999U);
  }
}

TEST_F(TwoHistoriesTest, AWipedNodeJoinsTheOneWithHigherNumbersWhicheverSeedAnswersLast) {
  Part(1);
  for (const Duration head_start : {Duration(0s), kAmpleTime}) {
    for (int attempt = 0; attempt < 8; ++attempt) {
      if (nodes_[1]->running()) nodes_[1]->Kill(/*power_cut=*/true);
      nodes_[1]->Start();
      simulator_.RunFor(head_start);
      WipeAndStart(2);
      simulator_.RunFor(kAmpleTime);
      ASSERT_EQ(nodes_[2]->agent().catalog().stamp.revision.epoch, 5) << attempt;
    }
  }
}

// The nodes bear each other out, and are called from a cluster that has recovered without them.
class RecoveredCallerTest : public NodeTest {
 protected:
  void SetUp() override {
    Catalog& catalog = control_.catalog;
    catalog.lineage.branches = {{.ballot = {1, 0}}};
    catalog.witnesses = {{"a", {1, 1}}, {"b", {1, 2}}, {"c", {1, 3}}};
    StartNodes();
    Publish(ChangeKind::kReplace, CountingRows(10, 100));
    original_ = catalog.stamp;
    catalog.lineage.Succeed(original_);
    catalog.stamp.revision.epoch = 5;
    catalog.lineage.branches.push_back({original_, {5, 0}, catalog.next_serial, catalog.next_serial});
  }

  void Move(const std::string& name) { control_.catalog.members.at(name).node.info.address = "new-" + name; }

  void AnswerAtSeed() {
    nodes_[1]->Kill(/*power_cut=*/false);
    network_.Listen(
        "host-b", life_,
        [news = Encode(control_.News())](uint16_t, const Bytes&, const ReplyTask& reply) { reply(news); });
    simulator_.RunFor(kAmpleTime);
  }

  bool FollowsNotice(size_t node = 0) {
    network_.Listen("leader", life_, [this](uint16_t, const Bytes&, const ReplyTask& reply) {
      called_leader_ = true;
      reply(Status(Code::kUnavailable, "not yet"));
    });
    EXPECT_TRUE(
        Call(node, kLeaderNotice, Encode(LeaderNotice{"leader", LocateWitnesses(control_.catalog)})).ok());
    simulator_.RunFor(kAmpleTime);
    return called_leader_;
  }

  CatalogStamp original_;
  bool called_leader_ = false;
};

// The survivor has moved, and new machines have taken the names of the other two.
TEST_F(RecoveredCallerTest, NodesWhoseLossWasAcceptedGiveWayOnceASeedSaysSo) {
  control_.catalog.witnesses = {{"a", {2, 1}}, {"b", {2, 2}}, {"c", {1, 3}}};
  for (const NodeInfo& info : infos_) Move(info.name);
  EXPECT_FALSE(FollowsNotice());
  TellAll();
  for (const auto& node : nodes_) EXPECT_EQ(node->agent().catalog().stamp, original_);

  AnswerAtSeed();
  for (const size_t node : {0, 2}) EXPECT_EQ(nodes_[node]->agent().catalog().stamp, control_.catalog.stamp);
  EXPECT_TRUE(FollowsNotice());
}

TEST_F(RecoveredCallerTest, ANodeFollowsWitnessesThatHaveLeftTheirAddressesOnceASeedSaysSo) {
  for (const size_t node : {1, 2}) {
    nodes_[node]->Kill(/*power_cut=*/false);
    Move(infos_[node].name);
  }
  simulator_.RunFor(30s);
  EXPECT_FALSE(FollowsNotice());
  TellAll();
  EXPECT_EQ(nodes_[0]->agent().catalog().stamp, original_);
  EXPECT_EQ(nodes_[0]->health(), Health::kCutOff);

  AnswerAtSeed();
  EXPECT_EQ(nodes_[0]->agent().catalog().stamp, control_.catalog.stamp);
  EXPECT_TRUE(FollowsNotice());
}

TEST_F(RecoveredCallerTest, ANodeThatHearsNobodyFollowsControllersThatAloneHaveMoved) {
  for (const size_t node : {1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
  simulator_.RunFor(30s);
  EXPECT_TRUE(FollowsNotice());
}

// Open, since it looks like the last: journal/histories-that-look-alike.md.
TEST_F(RecoveredCallerTest, KnownGapItFollowsNoControllerThatRunsOnACopyOfEtcd) {
  simulator_.RunFor(30s);
  const bool follows = FollowsNotice();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(follows), "follows");
}

TEST_F(RecoveredCallerTest, ANodeThatHasJustStartedTriesItsOwnControllersFirst) {
  nodes_[0]->Kill(/*power_cut=*/false);
  network_.Listen("nobody", life_, [](uint16_t, const Bytes&, const ReplyTask&) {});
  nodes_[0]->Start();
  EXPECT_FALSE(FollowsNotice());
  EXPECT_TRUE(FollowsNotice());
}

// Its seeds are silent, or else empty too.
class EmptyNodeTest : public RecoveredCallerTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    RecoveredCallerTest::SetUp();
    for (const size_t node : {0, 1})
      GetParam() ? WipeAndStart(node) : nodes_[node]->Kill(/*power_cut=*/false);
    WipeAndStart(2);
    simulator_.RunFor(kAmpleTime);
  }

  bool JoinsCaller() {
    EXPECT_TRUE(Call(2, kCompareCatalogs, Encode(control_.News())).ok());
    simulator_.RunFor(kAmpleTime);
    return !nodes_[2]->catalogs().known().stamp.cluster.empty();
  }
};

INSTANTIATE_TEST_SUITE_P(SeedsAnswer, EmptyNodeTest, testing::Bool());

TEST_P(EmptyNodeTest, FollowsNoNotice) { EXPECT_FALSE(FollowsNotice(2)); }

TEST_P(EmptyNodeTest, JoinsACallerThatHasOneOfItsSeedsForAWitness) { EXPECT_TRUE(JoinsCaller()); }

TEST_P(EmptyNodeTest, ButNoneThatWasLeftOutOfTheRestoreThatItsLeaderAwaits) {
  Catalog blank{.shard_count = 1, .replica_count = 1, .replicas = {{""}}};
  blank.stamp.revision = {1, 1};
  blank.awaited_founding = {2, 2};
  network_.Listen("nobody", life_, [blank](uint16_t, const Bytes&, const ReplyTask& reply) {
    reply(Encode(HeartbeatReply{.session = 1, .catalog = Encode(blank)}));
  });
  simulator_.RunFor(kAmpleTime);
  EXPECT_FALSE(JoinsCaller());
}

TEST_P(EmptyNodeTest, NorOnceThatLeaderHasASnapshotWhichItHandsToNobody) {
  network_.Listen("nobody", life_, [](uint16_t, const Bytes&, const ReplyTask& reply) {
    reply(Encode(HeartbeatReply{.session = 1, .awaited_founding = {2, 2}}));
  });
  simulator_.RunFor(kAmpleTime);
  EXPECT_FALSE(JoinsCaller());
}

TEST_P(EmptyNodeTest, ShowsReadersNoBlankCatalogDuringARestore) {
  Catalog blank{.shard_count = 1, .replica_count = 1, .replicas = {{""}}};
  blank.stamp.revision = {1, 1};
  HeartbeatReply answer{.session = 1, .catalog = Encode(blank), .vouches = true};
  network_.Listen("nobody", life_,
                  [&](uint16_t, const Bytes&, const ReplyTask& reply) { reply(Encode(answer)); });
  simulator_.RunFor(kAmpleTime);
  EXPECT_TRUE(Call(2, kGetView, Encode(GetViewRequest())).ok());
  answer.awaited_founding = {2, 2};
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Call(2, kGetView, Encode(GetViewRequest())).status().code(), Code::kUnavailable);
}

TEST_P(EmptyNodeTest, JoinsNoCopyThoughThatStillListsItAndASeed) {
  control_.catalog.witnesses = {{"a", {1, 1}}};
  Move("a");
  EXPECT_FALSE(JoinsCaller());
}

TEST_P(EmptyNodeTest, NorACopyThatHasYetToReplaceItsWitnesses) {
  Move("a");
  control_.catalog.stamp.noted = {6, 1};
  EXPECT_FALSE(JoinsCaller());
}

TEST_F(RecoveredCallerTest, ACopyWhoseFirstNodeAloneHasStartedIsNotHeeded) {
  control_.catalog.lineage.branches.pop_back();
  Move("b");
  TellAll();
  for (const auto& node : nodes_) EXPECT_EQ(node->agent().catalog().stamp, original_);
}

TEST_F(RecoveredCallerTest, NoCallerBringsAnAddressToANodeThatHearsItsWitnesses) {
  Catalog& catalog = control_.catalog;
  catalog.members["d"].node.info = {"d", "host-d"};
  catalog.routers = {{"r", "host-r"}};
  AnswerAtSeed();
  ASSERT_EQ(nodes_[0]->agent().catalog().stamp, catalog.stamp);

  const auto is_taken = [&, members = catalog.members, routers = catalog.routers] {
    TellAll();
    catalog.members = members;
    catalog.routers = routers;
    return nodes_[0]->agent().catalog().stamp == catalog.stamp;
  };
  Move("d");
  EXPECT_FALSE(is_taken());
  catalog.members["e"].node.info = {"e", "host-e"};
  EXPECT_FALSE(is_taken());
  catalog.routers[0].address = "new-r";
  EXPECT_FALSE(is_taken());
  catalog.members.erase("d");
  catalog.routers.clear();
  EXPECT_TRUE(is_taken());
}

TEST_F(RecoveredCallerTest, TheCatalogOfACopyIsTakenOnlyFromAPeerThatTheNodeAsked) {
  Move("b");
  Move("c");
  EXPECT_FALSE(FollowsNotice());
  TellAll();
  for (const auto& node : nodes_) EXPECT_EQ(node->agent().catalog().stamp, original_);
  AnswerAtSeed();
  EXPECT_EQ(nodes_[0]->agent().catalog().stamp, control_.catalog.stamp);
}

TEST_F(NodeTest, TheLastSurvivorServesButIsNotReadyUntilAPeerBearsItOut) {
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  for (const auto& node : nodes_) node->Kill(/*power_cut=*/true);
  Restart(2);
  EXPECT_THAT(nodes_[2]->agent().Ready().message(), HasSubstr("still the newest"));
  EXPECT_EQ(nodes_[2]->health(), Health::kCutOff);
  EXPECT_TRUE(Call(2, kGetView, Encode(GetViewRequest())).ok());
  EXPECT_EQ(Read(2, version), "101");
  Restart(1);
  EXPECT_TRUE(nodes_[2]->agent().Ready().ok());
  EXPECT_EQ(nodes_[2]->health(), Health::kServing);
}

TEST_F(NodeTest, FetchesOnlyTheRowsThatAMissedDeltaChanged) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(1000, 0));
  nodes_[2]->Kill(/*power_cut=*/false);
  const Uid second = Publish(ChangeKind::kPatch, CountingRows(50, 5000));
  Restart(2);
  EXPECT_EQ(Read(2, second, {49, 50}), "5049 50");
  EXPECT_EQ(BytesFetched(), 50 * kRecordBytes);
}

TEST_F(NodeTest, AWipedNodeRecoversFromItsSeedsAndMovesSharedRowsOnce) {
  StartNodes();
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(1000, 0));
  const Uid second = Publish(ChangeKind::kPatch, CountingRows(50, 5000));
  WipeAndStart(2);
  EXPECT_EQ(Read(2, second), kRefused);
  EXPECT_FALSE(nodes_[2]->agent().Ready().ok());
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(2, first), "1");
  EXPECT_EQ(Read(2, second), "5001");
  EXPECT_EQ(BytesFetched(), 1050 * kRecordBytes);
}

TEST_F(NodeTest, AWipedNodeNeedsNoPeerForACopyWithoutRows) {
  StartNodes();
  const Uid full = Publish(ChangeKind::kReplace, CountingRows(10, 0));
  const Uid empty = Publish(ChangeKind::kReplace, {});
  const std::string missing = Read(0, empty);
  ASSERT_NE(missing, kRefused);
  for (const size_t node : {0, 1, 2}) WipeAndStart(node);
  TellAll();
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(0, empty), missing);
  EXPECT_EQ(Read(0, full), kRefused);
}

TEST_F(NodeTest, FetchesAVersionAsItsDifferenceFromTheMostSimilarOneNotTheNearest) {
  StartNodes();
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(1000, 0));
  Publish(ChangeKind::kReplace, CountingRows(1000, 5000));
  TestRows like_the_first = CountingRows(1000, 0);
  like_the_first[1] = 77;
  Publish(ChangeKind::kReplace, like_the_first);
  WipeAndStart(2);
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(2, first), "1");
  EXPECT_EQ(BytesFetched(), 2001 * kRecordBytes);
}

// Node b has the first version and an unlike one, but not the delta that the first is best built on.
TEST_F(NodeTest, FetchesFromThePeerThatHoldsItsBasesWhicheverAnswersFirst) {
  StartNodes();
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(1000, 0));
  nodes_[1]->Kill(/*power_cut=*/false);
  Publish(ChangeKind::kPatch, CountingRows(50, 5000));
  control_.catalog.versions.back().holders = {{"a", "c"}};
  TellAll();
  Restart(1);
  Publish(ChangeKind::kReplace, CountingRows(10, 9000));
  const auto refill = [&] {
    const uint64_t before = BytesFetched();
    WipeAndStart(2);
    simulator_.RunFor(kAmpleTime);
    EXPECT_EQ(Read(2, first), "1");
    return (BytesFetched() - before) / kRecordBytes;
  };
  for (int trial = 0; trial < 10; ++trial) EXPECT_EQ(refill(), 1060);

  network_.Cut("a", "*");
  EXPECT_EQ(refill(), 1010);
}

TEST_F(NodeTest, FetchesNoRowAgainForADraftThatIsSealedASecondTime) {
  StartNodes();
  nodes_[2]->Kill(/*power_cut=*/false);
  const Uid first = Seal(ChangeKind::kReplace, CountingRows(1000, 0));
  Restart(2);
  const Uid second{first.high + 1, first.low};
  control_.catalog.drafts[0].candidate->manifest.identity = second;
  TellAll();
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(2, second), "1");
  EXPECT_EQ(BytesFetched(), 1000 * kRecordBytes);
}

TEST_F(NodeTest, ANodeThatLacksTheBaseKeepsTheTableThatItWasSentAndFetchesOnlyTheOther) {
  StartNodes();
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  control_.catalog.versions[0].holders = {{"a", "b"}};
  TellAll();
  WipeAndStart(2);
  simulator_.RunFor(kAmpleTime);

  const Uid second = control_.Open(ChangeKind::kReplace, CountingRows(1000, 5000));
  DraftRecord& draft = control_.catalog.drafts[0];
  WriteRows rows = control_.Rows();
  FinishUpload tally = control_.Tally();
  draft.tables[0].entry.name = rows.batches[0].table = tally.tables[0].table = "large";
  TellAll();
  for (size_t node = 0; node < nodes_.size(); ++node) {
    ASSERT_TRUE(Call(node, kWriteRows, Encode(rows)).ok());
    ASSERT_TRUE(Call(node, kFinishUpload, Encode(tally)).ok());
  }
  control_.Seal();
  draft.base = first;
  draft.candidate->manifest.tables.push_back(control_.catalog.versions[0].manifest.tables[0]);
  draft.candidate->tables.push_back(control_.catalog.versions[0].tables[0]);
  TellAll();
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(2, second), "5001");
  EXPECT_EQ(BytesFetched(), 10 * kRecordBytes);
}

TEST_F(NodeTest, FetchesTheCurrentVersionBeforeAnOlderOne) {
  options_.repair_bytes_per_s = 500 * kRecordBytes;
  StartNodes();
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(1000, 0));
  const Uid second = Publish(ChangeKind::kReplace, CountingRows(1000, 5000));
  for (int trial = 0; trial < 10; ++trial) {
    WipeAndStart(2);
    ASSERT_TRUE(simulator_.RunUntil(kAmpleTime, [&] { return nodes_[2]->Serves({second}); }));
    EXPECT_FALSE(nodes_[2]->Serves({first}));
  }
}

TEST_F(NodeTest, APacedRepairGoesOnWhenItsSourceDies) {
  options_.repair_bytes_per_s = 100 * kRecordBytes;
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(1000, 0));
  nodes_[1]->Kill(/*power_cut=*/false);
  WipeAndStart(2);
  simulator_.RunFor(4s);
  nodes_[1]->Start();
  simulator_.RunFor(2s);
  EXPECT_GT(BytesFetched(), 0);
  EXPECT_LT(BytesFetched(), 700 * kRecordBytes);
  EXPECT_EQ(Read(2, version), kRefused);

  nodes_[0]->Kill(/*power_cut=*/false);
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(2, version, {999}), "999");
  EXPECT_EQ(BytesFetched(), 1000 * kRecordBytes);
}

// Fetching the table takes as long as five deltas, and only two versions are retained.
class SlowRepairTest : public NodeTest {
 protected:
  static constexpr uint64_t kRows = 1000;

  void SetUp() override {
    options_.repair_bytes_per_s = kRows * kRecordBytes / (10 * kAmpleTime / 1s);
    options_.scan_bytes = 128;
    StartNodes();
    first_ = Publish(ChangeKind::kReplace, CountingRows(kRows, 0));
    WipeAndStart(2);
    simulator_.RunFor(kAmpleTime);
  }

  Uid PublishAndRetire(ChangeKind change, const TestRows& rows) {
    while (control_.catalog.versions.size() > 1) control_.RetireOldest();
    return Publish(change, rows);
  }

  Uid first_;
};

TEST_F(SlowRepairTest, EndsWhileDeltasKeepComingAndFetchesEachRowOnce) {
  constexpr uint64_t kDeltas = 9;
  constexpr uint64_t kDeltaRows = 30;
  Uid newest;
  for (uint64_t delta = 1; delta <= kDeltas; ++delta) {
    TestRows rows;
    for (uint64_t i = 0; i < kDeltaRows; ++i) rows[delta * 110 + i] = delta;  // the last has new IDs
    newest = PublishAndRetire(ChangeKind::kPatch, rows);
    if (delta == 3) {
      EXPECT_EQ(Read(0, first_), kRefused);  // what a peer keeps is not for readers
      EXPECT_EQ(Read(1, first_), kRefused);
    }
  }
  EXPECT_EQ(Read(2, newest, {0, 110, 440, 1019}), "0 1 4 9");
  EXPECT_LE(BytesFetched(), (kRows + kDeltas * kDeltaRows) * kRecordBytes);
  EXPECT_FALSE(nodes_[2]->CopiesOnDisk().contains({first_, 0}));
}

TEST_F(SlowRepairTest, GivesUpARetiredVersionThatARebuildHasMadeUseless) {
  nodes_[2]->Kill(/*power_cut=*/false);
  const Uid rebuilt = PublishAndRetire(ChangeKind::kReplace, CountingRows(kRows, 5000));
  control_.catalog.versions.back().holders = {{"a", "b"}};
  TellAll();
  Restart(2);
  control_.catalog.versions.back().holders = control_.catalog.replicas;
  control_.RetireOldest();
  TellAll();
  simulator_.RunFor(15 * kAmpleTime);
  EXPECT_EQ(Read(2, rebuilt), "5001");
  EXPECT_LT(BytesFetched(), kRows * kRecordBytes * 3 / 2);
}

// A faulty writer sent one node other rows, with tallies to match.
TEST_F(NodeTest, ReplacesACopyThatDiffersFromTheCatalog) {
  StartNodes();
  TestCatalog faulty = control_;
  faulty.Open(ChangeKind::kReplace, CountingRows(10, 666));
  const Uid version = control_.Open(ChangeKind::kReplace, CountingRows(10, 100));
  TellAll();
  for (size_t node = 0; node < nodes_.size(); ++node) {
    TestCatalog& writer = node == 2 ? faulty : control_;
    ASSERT_TRUE(Call(node, kWriteRows, Encode(writer.Rows())).ok());
    ASSERT_TRUE(Call(node, kFinishUpload, Encode(writer.Tally())).ok());
  }
  control_.Seal();
  TellAll();
  simulator_.RunFor(kAmpleTime);
  control_.Publish();
  TellAll();
  EXPECT_NE(Read(2, version), "667");
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(2, version), "101");
}

TEST_F(NodeTest, TheLastReplicaServesAgainOnceItsDiskCanBeRead) {
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  for (const auto& node : nodes_) node->Kill(/*power_cut=*/true);
  nodes_[0]->Start();
  nodes_[0]->disk().FailReadsAfter(0, Code::kCorrupt);
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(0, version), kRefused);
  nodes_[0]->disk().FailReadsAfter(std::nullopt);
  simulator_.RunFor(3 * kAmpleTime);
  EXPECT_EQ(Read(0, version), "101");
}

TEST_F(NodeTest, KeepsTheSegmentsOfADamagedListUntilAPeerHasReplacedThem) {
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  for (const auto& node : nodes_) node->Kill(/*power_cut=*/true);
  nodes_[0]->disk().Corrupt("copies", 30);
  Restart(0);
  EXPECT_TRUE(nodes_[0]->disk().Open("segment-1").ok());
  nodes_[1]->Start();
  simulator_.RunFor(3 * kAmpleTime);
  EXPECT_EQ(Read(0, version), "101");
  EXPECT_FALSE(nodes_[0]->disk().Open("segment-1").ok());
}

TEST_F(NodeTest, ARebalanceThatKeepsFailingStoresItsRowsOnce) {
  StartNodes();
  const Uid source = Publish(ChangeKind::kReplace, CountingRows(1000, 100));
  const uint64_t before = nodes_[1]->disk().TotalBytes();
  control_.Open(ChangeKind::kReplace, CountingRows(1000, 100));
  DraftRecord& draft = control_.catalog.drafts.front();
  draft.kind = DraftKind::kRebalance;
  draft.source = source;
  draft.senders = {"a"};
  draft.holders = {{"b"}};
  // The rows arrive, but the sender never hears so.
  network_.Cut("b", "a");
  TellAll();
  simulator_.RunFor(3 * kAmpleTime);
  network_.MendAll();
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ((nodes_[1]->disk().TotalBytes() - before) / (1000 * kRecordBytes), 1U);
}

class SenderTest : public NodeTest {
 protected:
  void BeginCutFrom(const std::vector<std::string>& peers) {
    StartNodes();
    const Uid source = Publish(ChangeKind::kReplace, CountingRows(1000, 100));
    network_.Listen("nobody", life_, [this](uint16_t type, const Bytes& request, const ReplyTask& reply) {
      if (type == kFinishPart) heard_.emplace_back("finished");
      if (type == kHeartbeat && !Decode<Heartbeat>(request)->failed_sends.empty())
        heard_.emplace_back("failed");
      reply(Encode(HeartbeatReply{.session = 1}));
    });
    simulator_.RunFor(kAmpleTime);
    control_.Open(ChangeKind::kReplace, CountingRows(1000, 100));
    DraftRecord& draft = control_.catalog.drafts.front();
    draft.kind = DraftKind::kRebalance;
    draft.source = source;
    draft.senders = {"a"};
    for (const std::string& peer : peers) network_.Cut("a", peer);
    TellAll();
  }

  // What the sender "a" tells a leader that never replaces it, without repeats.
  std::vector<std::string> RebalanceCutFrom(const std::vector<std::string>& peers) {
    BeginCutFrom(peers);
    simulator_.RunFor(3 * kAmpleTime);
    heard_.erase(std::ranges::unique(heard_).begin(), heard_.end());
    return heard_;
  }

  std::vector<std::string> heard_;
};

TEST_F(SenderTest, OneThatReachesOnlyItselfAsksToBeReplacedAndGoesOnIfItIsNot) {
  EXPECT_THAT(RebalanceCutFrom({"b", "c"}), testing::ElementsAre("failed", "finished"));
}

TEST_F(SenderTest, OneThatWasReplacedOffersToSendAgain) {
  BeginCutFrom({"b", "c"});
  for (Duration waited{}; heard_.empty() && waited < 3 * kAmpleTime; waited += 100ms)
    simulator_.RunFor(100ms);
  ASSERT_THAT(heard_, testing::Contains("failed"));
  const auto heard_with_sender = [&](const std::string& sender) {
    control_.catalog.drafts.front().senders = {sender};
    TellAll();
    simulator_.RunFor(kAmpleTime);
    heard_.clear();
    simulator_.RunFor(kAmpleTime);
    return heard_;
  };
  EXPECT_THAT(heard_with_sender("gone"), testing::IsEmpty());
  EXPECT_THAT(heard_with_sender("a"), testing::Contains("finished"));
}

TEST_F(SenderTest, OneSilentHolderIsNoFailure) {
  EXPECT_THAT(RebalanceCutFrom({"c"}), testing::ElementsAre("finished"));
}

TEST_F(NodeTest, TheScrubMendsRottenFilesWithNoPeer) {
  options_.scrub_interval = 5s;
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(1000, 100));
  nodes_[1]->Kill(/*power_cut=*/false);
  nodes_[2]->Kill(/*power_cut=*/false);
  const std::vector<std::string> files = *nodes_[0]->disk().List();
  for (const std::string& file : files) nodes_[0]->disk().Corrupt(file, 5000);
  simulator_.RunFor(kAmpleTime);
  Restart(0);
  EXPECT_EQ(nodes_[0]->agent().catalog().stamp.published, 1);
  EXPECT_EQ(Read(0, version), "101");
}

TEST_F(NodeTest, AWitnessRefusesLowerBallotsAndOlderSavesAlsoAfterAPowerCut) {
  HeartbeatReply orders{.session = 1, .promise = Ballot{5, 0}};
  WitnessState synced;
  network_.Listen("nobody", life_, [&](uint16_t, const Bytes& request, const ReplyTask& reply) {
    const Heartbeat heartbeat = *Decode<Heartbeat>(request);
    if (heartbeat.node.info.name == "a") synced = heartbeat.witness.synced;
    reply(Encode(orders));
  });
  StartNodes();
  control_.catalog.witnesses = {{"a", synced.disk}};
  const auto stored_after = [&](Revision offered) {
    control_.catalog.stamp.revision = offered;
    orders = {.session = 1, .to_witness = Encode(control_.catalog)};
    Restart(0);
    return synced.stored.revision;
  };
  EXPECT_EQ(stored_after({4, 9}), Revision());
  EXPECT_EQ(stored_after({5, 2}), (Revision{5, 2}));
  EXPECT_EQ(stored_after({5, 1}), (Revision{5, 2}));
  EXPECT_EQ(nodes_[0]->agent().catalog().stamp, CatalogStamp()) << "what it witnesses is not in force";

  const Uid disk = synced.disk;
  nodes_[0]->disk().Corrupt(Witness::kFileName, 40);
  orders = {.session = 1, .promise = Ballot{6, 0}};
  Restart(0);
  EXPECT_EQ(synced.promised, (Ballot{6, 0}));
  EXPECT_NE(synced.disk, disk);
}

// A leader that sends patches to whichever node has one of its catalogs, and whole catalogs to the others.
class PatchedNodeTest : public NodeTest {
 protected:
  PatchedNodeTest() {
    for (int i = 0; i < 500; ++i) control_.catalog.members[Cat("spare", i)].node.info.address = "nowhere";
    network_.Listen("nobody", life_, [this](uint16_t, const Bytes& request, const ReplyTask& reply) {
      const Heartbeat heartbeat = *Decode<Heartbeat>(request);
      HeartbeatReply answer{.session = 1, .vouches = true};
      if (heartbeat.known != control_.catalog.stamp) {
        const Outlined common = EncodeOutlined(CommonPart(control_.catalog));
        bases_[common.outline.checksum] = common.outline;
        if (given_patch_) {
          answer.catalog_patch = given_patch_;
        } else if (const auto base = bases_.find(heartbeat.patch_base); base != bases_.end()) {
          answer.catalog_patch = MakePatch(base->second, common);
          answer.catalog_patch->result += garbles_ ? 1 : 0;
        } else {
          answer.catalog = common.bytes;
        }
      }
      answer.checksums = ChecksumsFor(control_.catalog, heartbeat.node.info.name);
      reply(Encode(answer));
    });
    StartNodes();
  }

  void Change() {
    ++control_.catalog.stamp.revision.sequence;
    simulator_.RunFor(5s);
  }

  CatalogStamp SnapshotStamp() {
    return ReadCatalog(AsBytes(*ReadCheckedFile(nodes_[0]->disk(), kCatalogSnapshotFile)))->stamp;
  }

  std::map<uint64_t, Outline> bases_;
  bool garbles_ = false;
  std::optional<BytePatch> given_patch_;
};

TEST_F(PatchedNodeTest, StoresMostChangesWithoutASnapshotAndKeepsThemThroughAPowerCut) {
  int snapshots = 0;
  for (int change = 0; change < 40; ++change) {
    Change();
    snapshots += SnapshotStamp() == control_.catalog.stamp ? 1 : 0;
    nodes_[0]->disk().Crash(change);
    ASSERT_EQ(nodes_[0]->CatalogOnDisk().stamp, control_.catalog.stamp);
  }
  EXPECT_GT(snapshots, 0);
  EXPECT_LT(snapshots, 10);
}

TEST_F(PatchedNodeTest, DoesNotTakeADamagedLogForAnOlderCatalog) {
  Change();
  ASSERT_NE(SnapshotStamp(), control_.catalog.stamp);
  nodes_[0]->Kill(/*power_cut=*/false);
  nodes_[0]->disk().Corrupt(kCatalogLogFile, 40);
  nodes_[0]->Start();
  EXPECT_EQ(nodes_[0]->agent().catalog().stamp, CatalogStamp());
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(nodes_[0]->CatalogOnDisk().stamp, control_.catalog.stamp);
}

TEST_F(PatchedNodeTest, StoresThePatchesOfALeaderWithMoreFields) {
  Bytes base = Encode(CommonPart(control_.catalog));
  for (int change = 0; change < 5; ++change) {
    ++control_.catalog.stamp.revision.sequence;
    const Bytes next = InOtherRelease(Encode(CommonPart(control_.catalog)), 8);
    given_patch_ = WholePatch(base, next);
    constexpr uint32_t kPastStamp = 500;
    if (change > 0) {
      given_patch_->steps = {{std::string(AsText(next).substr(0, kPastStamp)), kPastStamp,
                              static_cast<uint32_t>(next.size()) - kPastStamp}};
    }
    simulator_.RunFor(5s);
    ASSERT_EQ(nodes_[0]->CatalogOnDisk().stamp, control_.catalog.stamp);
    base = next;
  }
}

TEST_F(PatchedNodeTest, DoesNotTakeAnOldSnapshotThatLiesBesideALaterLog) {
  const Catalog old = control_.catalog;
  while (SnapshotStamp() == old.stamp) Change();
  Change();
  ASSERT_NE(SnapshotStamp(), control_.catalog.stamp);
  ASSERT_TRUE(WriteCheckedFile(nodes_[0]->disk(), kCatalogSnapshotFile, AsText(Encode(old))).ok());
  EXPECT_EQ(ReadStoredCatalog(nodes_[0]->disk()).status().code(), Code::kCorrupt);
}

TEST_F(PatchedNodeTest, AsksForTheWholeCatalogIfAPatchFailsItsChecksum) {
  garbles_ = true;
  Change();
  EXPECT_EQ(SnapshotStamp(), control_.catalog.stamp);
}

TEST_F(NodeTest, ChecksItsCopyOnceAPeerTellsItTheChecksumThatItsCatalogLacked) {
  StartNodes();
  const Uid version = Seal(ChangeKind::kReplace, CountingRows(10, 100));
  control_.Publish();
  CatalogNews news = control_.News();
  news.catalog = Encode(CommonPart(control_.catalog));
  std::ignore = Call(0, kCompareCatalogs, Encode(news));
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(0, version), "101");

  news.checksums = {{version, 0, control_.catalog.Current()->shard_checksums[0] + 1}};
  std::ignore = Call(0, kCompareCatalogs, Encode(news));
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(0, version), kRefused);
  EXPECT_EQ(nodes_[0]->CatalogOnDisk().Current()->ChecksumOf(0), news.checksums[0].checksum);
}

TEST_F(NodeTest, DoesNotStartOnTheCatalogOfANewerRelease) {
  StartNodes();
  nodes_[0]->Kill(/*power_cut=*/false);
  control_.catalog.format = kCatalogFormat + 1;
  ASSERT_TRUE(
      WriteCheckedFile(nodes_[0]->disk(), kCatalogSnapshotFile, AsText(Encode(control_.catalog))).ok());
  nodes_[0]->Start();
  EXPECT_THAT(simulator_.failure(), HasSubstr("this release reads up to format"));
}

TEST_F(NodeTest, AVersionWithTheRowsOfOneThatTheNodeHoldsNeedsNoPeer) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  Publish(ChangeKind::kReplace, CountingRows(10, 200));
  for (const size_t node : {1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
  const auto publish_unseen = [&](uint64_t first_value) {
    const Uid version = control_.Open(ChangeKind::kReplace, CountingRows(10, first_value));
    control_.Seal();
    control_.Publish();
    TellAll();
    simulator_.RunFor(kAmpleTime);
    return version;
  };
  EXPECT_EQ(Read(0, publish_unseen(300)), kRefused);
  const Uid same = publish_unseen(100);
  EXPECT_EQ(Read(0, same, {1, 10}), "101 missing");
  Restart(0);
  EXPECT_EQ(Read(0, same), "101");
}

class TwoTableRepairTest : public NodeTest {
 protected:
  static store_test::Change Whole(uint64_t seed) {
    return store_test::Fill(TableAction::kReplace, seed, 100, 8);
  }
  static store_test::Change OneRow(uint64_t seed) {
    return store_test::Fill(TableAction::kPatch, seed, 1, 8);
  }

  // An empty node fetches all of the source's versions, and serves them after a restart.
  void ExpectRepairToFetch(uint64_t records, uint64_t held = 0) {
    for (const auto& [number, model] : source_.models) {
      control_.Open(ChangeKind::kReplace, CountingRows(100, 0));
      control_.Seal();
      control_.Publish();
      VersionRecord& version = control_.catalog.versions.back();
      const std::vector<Digest> digests = DigestsOf(source_.store->Find(store_test::Key(number))->tables());
      version.manifest.identity = store_test::Key(number).version;
      version.manifest.tables.push_back(version.manifest.tables[0]);
      version.manifest.tables[1].name = "table2";
      version.manifest.held = number == held;
      version.tables = {{digests[0]}, {digests[1]}};
      version.shard_checksums = {ShardChecksum(digests)};
    }
    StartNodes();
    for (const auto& node : nodes_) node->Kill(/*power_cut=*/false);
    nodes_[1]->disk().CopyFrom(source_.env);
    for (const size_t node : {0, 1}) nodes_[node]->Start();
    TellAll();
    simulator_.RunFor(kAmpleTime);
    EXPECT_EQ(BytesFetched(), records * kRecordBytes);
    nodes_[1]->Kill(/*power_cut=*/false);
    Restart(0);
    for (const auto& [number, model] : source_.models)
      EXPECT_TRUE(nodes_[0]->Serves(store_test::Key(number)));
  }

  store_test::Node source_;
};

TEST_F(TwoTableRepairTest, FetchesNoTableThatAnyOfTheNodesCopiesHas) {
  // The first version shares one table with each of the others.
  ASSERT_OK(source_.Publish(1, 0, {{"table", Whole(1)}, {"table2", Whole(2)}}));
  ASSERT_OK(source_.Publish(2, 0, {{"table", Whole(1)}, {"table2", Whole(3)}}));
  ASSERT_OK(source_.Publish(3, 0, {{"table", Whole(4)}, {"table2", Whole(2)}}));
  ExpectRepairToFetch(400);
}

TEST_F(TwoTableRepairTest, PatchesEachTableOnTheCopyThatIsNearestToIt) {
  // The first version shares all but a row of one table with each of the others.
  ASSERT_OK(source_.Publish(1, 0, {{"table", Whole(1)}, {"table2", Whole(2)}}));
  ASSERT_OK(source_.Publish(2, 1, {{"table", OneRow(5)}, {"table2", Whole(3)}}));
  ASSERT_OK(source_.Publish(3, 1, {{"table", Whole(4)}, {"table2", OneRow(6)}}));
  ExpectRepairToFetch(402);
}

TEST_F(TwoTableRepairTest, HoldsNoMoreRowsThanItsPeerThoughADeltaHasChangedMostOfThem) {
  ASSERT_OK(source_.Publish(1, 0, {{"table", Whole(1)}, {"table2", Whole(2)}}));
  ASSERT_OK(source_.Publish(
      2, 1, {{"table", store_test::Fill(TableAction::kPatch, 7, 85, 8)}, {"table2", OneRow(6)}}));
  ExpectRepairToFetch(286);
}

TEST_F(TwoTableRepairTest, PatchesAHeldDeltaOnItsParent) {
  ASSERT_OK(source_.Publish(1, 0, {{"table", Whole(1)}, {"table2", Whole(2)}}));
  const auto twenty_from = [](uint64_t id) { return store_test::Fill(TableAction::kPatch, 7, 20, 8, id); };
  ASSERT_OK(source_.Publish(2, 1, {{"table", twenty_from(0)}, {"table2", twenty_from(0)}}));
  ASSERT_OK(source_.Publish(3, 1, {{"table", twenty_from(50)}, {"table2", twenty_from(50)}}));
  ExpectRepairToFetch(200 + 40 + 40, /*held=*/2);
}

}  // namespace
}  // namespace sheaf::sim
