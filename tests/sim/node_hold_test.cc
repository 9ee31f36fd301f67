// What a node says when a leader ends its hold on a version.
#include "sim/test_nodes.h"

namespace sheaf::sim {
namespace {

class NodeHoldTest : public NodeTest {
 protected:
  void StartLeader() {
    network_.Listen("nobody", life_, [this](uint16_t, const Bytes& request, const ReplyTask& reply) {
      HeartbeatReply answer = answer_;
      if (Decode<Heartbeat>(request)->known != control_.catalog.stamp)
        answer.catalog = Encode(control_.catalog);
      reply(Encode(answer));
    });
  }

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

}  // namespace
}  // namespace sheaf::sim
