// Which source a node of the second whole lane takes a draft's rows from.
#include "sim/test_nodes.h"

namespace sheaf::sim {
namespace {

class NodeFollowTest : public NodeTest {
 protected:
  static constexpr uint64_t kMessages = 1000;

  // The first is the node's usual source. The others of its lane are down.
  void Follow(const std::array<Duration, 3>& time_per_message) {
    StartNodes();
    nodes_[1]->Kill(/*power_cut=*/false);
    nodes_[2]->Kill(/*power_cut=*/false);
    Catalog& catalog = control_.catalog;
    catalog.shard_count = 2;
    catalog.replicas.insert(catalog.replicas.begin(), {"source0", "source1", "source2"});
    for (size_t source = 0; source < time_per_message.size(); ++source) {
      const std::string& name = catalog.replicas[0][source];
      catalog.members[name].node.info = {name, name};
      network_.Listen(name, life_,
                      std::bind_front(&NodeFollowTest::Serve, this, source, time_per_message[source]));
    }
    control_.Open(ChangeKind::kReplace, CountingRows(1, 0));
    DraftRecord& draft = catalog.drafts.front();
    draft.plan = {.shards = 2, .lanes = 2, .whole = true};
    draft.tables[0].entry.laned = true;
    TellAll();
    simulator_.RunFor(1s);
    control_.Seal();
    draft.candidate->manifest.plan = draft.plan;
    draft.candidate->released.resize(2);
    TellAll();
    ASSERT_TRUE(simulator_.RunUntil(10min, [&] { return has_sent_the_last_; }));
  }

  void Serve(size_t source, Duration time_per_message, uint16_t type, const Bytes& request,
             const ReplyTask& reply) {
    const WriteRows rows = control_.Rows();
    if (type == kFollowDraft)
      return reply(Encode(FollowedDraft{{{rows.upload, {.part = 0, .messages = kMessages}}}}));
    if (type != kReplayUpload) return reply(Status(Code::kUnavailable, "it only has the draft"));
    free_at_[source] = std::max(free_at_[source], simulator_.now()) + time_per_message;
    const bool is_last = Decode<ReplayUpload>(request)->sequence + 1 == kMessages;
    simulator_.After(life_, free_at_[source] - simulator_.now(), [=, this] {
      ++sent_[source];
      has_sent_the_last_ |= is_last;
      reply(Encode(ReplayedRows{.batches = rows.batches}));
    });
  }

  std::array<uint64_t, 3> sent_{};

 private:
  std::array<Time, 3> free_at_{};
  bool has_sent_the_last_ = false;
};

TEST_F(NodeFollowTest, LeavesASlowSourceOnceThePublishWaitsForIt) {
  Follow({100ms, 5ms, 5ms});
  EXPECT_LT(sent_[0], kMessages / 10);
}

TEST_F(NodeFollowTest, LooksBeyondASecondSlowSource) {
  Follow({100ms, 100ms, 5ms});
  EXPECT_GT(sent_[2], kMessages * 3 / 4);
}

TEST_F(NodeFollowTest, KeepsToItsUsualSourceIfTheOthersAreNoFaster) {
  Follow({100ms, 100ms, 100ms});
  EXPECT_GT(sent_[0], kMessages * 9 / 10);
  EXPECT_LT(sent_[0] + sent_[1] + sent_[2], kMessages * 51 / 50);
}

}  // namespace
}  // namespace sheaf::sim
