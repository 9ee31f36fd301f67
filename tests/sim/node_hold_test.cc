// What a node says when a leader ends its hold on a version, or names the moment of a cut-over.
#include "sim/test_nodes.h"

namespace sheaf::sim {
namespace {

class NodeHoldTest : public NodeTest {
 protected:
  void StartLeader() {
    network_.Listen("nobody", life_, [this](uint16_t, const Bytes& request, const ReplyTask& reply) {
      HeartbeatReply answer = answer_;
      const Heartbeat heartbeat = *Decode<Heartbeat>(request);
      if (heartbeat.known != control_.catalog.stamp && sends_patches_) {
        answer.catalog_patch =
            MakePatch({.checksum = heartbeat.patch_base}, EncodeOutlined(control_.catalog));
      } else if (heartbeat.known != control_.catalog.stamp) {
        answer.catalog = Encode(control_.catalog);
      }
      reply(Encode(answer));
    });
  }

  bool sends_patches_ = false;
  HeartbeatReply answer_{.session = 1, .held_ms = 0};
};

TEST_F(NodeHoldTest, TheFirstVouchingAnswerMayBothEndAHoldAndBringAVersionThatTheDiskKeepsBack) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  answer_.hold_after = 1;
  StartLeader();
  simulator_.RunFor(kAmpleTime);
  Publish(ChangeKind::kReplace, CountingRows(10, 200));
  Seal(ChangeKind::kReplace, CountingRows(10, 300));
  const VersionNews& news = nodes_[0]->agent().read_path().news();
  ASSERT_EQ(news.newest(), 1);

  nodes_[0]->Hang(Lane::kCatalog, kAmpleTime);
  control_.Publish();
  std::ignore = control_.News();  // which gives the catalog its next revision
  answer_.vouches = true;
  answer_.hold_after = 0;
  simulator_.RunFor(kAmpleTime / 2);
  EXPECT_EQ(news.newest(), 2);
  EXPECT_EQ(nodes_[0]->health(), Health::kCutOff) << "an earlier leader may have confirmed version 3";
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(news.required(), 3);
  EXPECT_EQ(nodes_[0]->health(), Health::kServing);
}

TEST_F(NodeHoldTest, AReplicaThatNobodyCallsSendsNoHedgeBackBeforeTheMomentAndPassesThatOn) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  answer_.vouches = true;
  StartLeader();
  Seal(ChangeKind::kReplace, CountingRows(10, 200));
  simulator_.RunFor(kAmpleTime);
  const NodeAgent& agent = nodes_[0]->agent();
  const auto ask = [&](const GetViewRequest& request) {
    return *Decode<GetViewReply>(agent.TryView(Encode(request)).value_or(Bytes()));
  };
  const EncodedView known(ask({}).view.value_or(View()));

  answer_.cut_overs = {{2, 1'500'000}};
  control_.Publish();
  std::ignore = control_.News();
  const VersionNews& news = agent.read_path().news();
  ASSERT_TRUE(simulator_.RunUntil(kAmpleTime, [&] { return news.newest() == 2; }));
  const Duration left = ask(known.request()).cut_overs[2] * 1us;
  EXPECT_GT(left, 1s);
  simulator_.RunFor(left);
  EXPECT_EQ(news.required(), 1);
  simulator_.RunFor(CutOverPlan::kMostSlack + 50ms);
  EXPECT_EQ(news.required(), 2);
}

TEST_F(NodeHoldTest, TheAgentReadsACatalogItselfOnlyIfTheLaneIsStarved) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  sends_patches_ = answer_.vouches = true;
  StartLeader();
  simulator_.RunFor(kAmpleTime);
  const CatalogKeeper& catalogs = nodes_[0]->agent().catalogs();
  for (const bool starved : {false, false, true}) {
    if (starved) nodes_[0]->Hang(Lane::kMemory, kAmpleTime);
    std::ignore = control_.News();
    simulator_.RunFor(500ms);
    EXPECT_EQ(catalogs.known().stamp, control_.catalog.stamp);
    EXPECT_EQ(catalogs.read_in_place(), starved ? 1 : 0);
  }
}

}  // namespace
}  // namespace sheaf::sim
