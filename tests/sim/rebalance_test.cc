// What one sender of a rebalance does with many shards, or a slow holder.
#include "protocol/draft_messages.h"
#include "sim/test_nodes.h"

namespace sheaf::sim {
namespace {

// The node "a" sends its rows to holders that only count them.
class RebalanceTest : public NodeTest {
 protected:
  static constexpr uint64_t kRows = 100'000;

  void AddHolder(const std::string& name) {
    control_.catalog.members[name].node.info = {name, name};
    network_.Listen(name, life_, [this, name](uint16_t type, const Bytes& request, const ReplyTask& reply) {
      if (type == kFinishUpload) finished_.insert(name);
      if (type != kWriteRows) return ReplyWith(reply, {});
      const WriteRows message = *Decode<WriteRows>(request);
      for (const RecordBatch& batch : message.batches) rows_[name] += batch.upserts();
      if (overloaded_.contains(name)) return reply(Status(Code::kOverloaded, "the disk is busy"));
      simulator_.After(life_, write_time_[name], [reply] { ReplyWith(reply, {}); });
    });
  }

  // How long the part takes, in the simulation's time.
  Duration Send(Plan plan) {
    options_.scan_bytes = 64 << 10;
    StartNodes();
    const Uid source = Publish(ChangeKind::kReplace, CountingRows(kRows, 100));
    network_.Listen("nobody", life_, [this](uint16_t type, const Bytes&, const ReplyTask& reply) {
      is_sent_ |= type == kFinishPart;
      reply(Encode(HeartbeatReply{.session = 1}));
    });
    control_.Open(ChangeKind::kReplace, {});
    DraftRecord& draft = control_.catalog.drafts.front();
    draft.kind = DraftKind::kRebalance;
    draft.source = source;
    draft.senders = {"a"};
    draft.plan = plan;
    draft.tables[0].entry.laned = plan.lanes > 1;
    draft.holders = Holders(plan.shards);
    for (uint32_t shard = 0; shard < plan.shards; ++shard) {
      for (const char replica : {'x', 'y', 'z'})
        AddHolder(draft.holders[shard].emplace_back(Cat(replica, shard)));
      if (shard > 0) control_.catalog.replicas.push_back(draft.holders[shard]);
    }
    const Time began = simulator_.now();
    TellAll();
    while (!is_sent_ && simulator_.now() < began + 5 * kAmpleTime) simulator_.RunFor(100ms);
    EXPECT_TRUE(is_sent_);
    return simulator_.now() - began;
  }

  std::map<std::string, Duration> write_time_;
  std::set<std::string> overloaded_;
  std::map<std::string, uint64_t> rows_;
  std::set<std::string> finished_;
  bool is_sent_ = false;
};

TEST_F(RebalanceTest, ASenderHasConnectionsToAFewShardsAtATime) {
  Send({.shards = 180, .lanes = 3});
  EXPECT_LE(nodes_[0]->most_uploads(), 24);
  EXPECT_EQ(finished_.size(), 540);
  uint64_t rows = 0;
  for (const auto& [holder, count] : rows_) rows += count;
  EXPECT_EQ(rows, 9 * kRows);
}

TEST_F(RebalanceTest, SlowDisksAreLeftBehind) {
  write_time_ = {{"x0", 10s}, {"z1", 10s}};
  overloaded_ = {"y2"};
  EXPECT_LT(Send({.shards = 3}), 10s);
  EXPECT_THAT(finished_, testing::ElementsAre("x1", "x2", "y0", "y1", "z0", "z2"));
}

TEST_F(RebalanceTest, SoIsOneThatIsALittleLateEveryTime) {
  write_time_ = {{"x0", 700ms}};
  Send({.shards = 1});
  EXPECT_THAT(finished_, testing::ElementsAre("y0", "z0"));
}

TEST_F(RebalanceTest, TheSecondLastHolderIsAwaited) {
  write_time_ = {{"x0", 3s}, {"y0", 15s}};
  Send({.shards = 1});
  EXPECT_THAT(finished_, testing::ElementsAre("x0", "z0"));
  EXPECT_EQ(rows_["x0"], kRows);
}

}  // namespace
}  // namespace sheaf::sim
