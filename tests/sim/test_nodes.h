// For scripted tests of the node agent: three nodes, no controller, and catalogs written by hand.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "shard/test_catalog.h"
#include "sim/sim_node.h"

namespace sheaf::sim {

inline constexpr const char* kRefused = "version_unavailable";
inline constexpr Duration kAmpleTime = 20s;
inline constexpr uint64_t kRecordBytes = 2 * sizeof(uint64_t);

class NodeTest : public testing::Test {
 protected:
  ~NodeTest() override { simulator_.DropEvents(); }

  void StartNodes() {
    for (const NodeInfo& info : infos_) {
      options_.self.info = info;
      nodes_.push_back(std::make_unique<SimNode>(simulator_, network_, options_, [](const Catalog&) {}));
      nodes_.back()->Start();
    }
    simulator_.RunFor(kAmpleTime);
  }

  Result<Bytes> Call(size_t node, uint16_t type, const Bytes& request) {
    std::optional<Result<Bytes>> reply;
    network_.Call(life_, infos_[node].address, type, request, kAmpleTime,
                  [&](Result<Bytes> got) { reply = std::move(got); });
    while (!reply && simulator_.failure().empty()) simulator_.RunFor(1ms);
    return reply.value_or(Status(Code::kInternal, simulator_.failure()));
  }

  void TellAll() {
    const Bytes news = Encode(control_.News());
    for (size_t node = 0; node < nodes_.size(); ++node) std::ignore = Call(node, kCompareCatalogs, news);
  }

  // Every running node gets the rows.
  Uid Seal(ChangeKind change, const TestRows& rows) {
    const Uid version = control_.Open(change, rows);
    TellAll();
    for (size_t node = 0; node < nodes_.size(); ++node) {
      if (!nodes_[node]->running()) continue;
      EXPECT_TRUE(Call(node, kWriteRows, Encode(control_.Rows())).ok());
      EXPECT_TRUE(Call(node, kFinishUpload, Encode(control_.Tally())).ok());
    }
    control_.Seal();
    TellAll();
    simulator_.RunFor(kAmpleTime);
    return version;
  }

  Uid Publish(ChangeKind change, const TestRows& rows) {
    const Uid version = Seal(change, rows);
    control_.Publish();
    TellAll();
    simulator_.RunFor(kAmpleTime);
    return version;
  }

  std::string Read(size_t node, const Uid& version, const std::vector<uint64_t>& ids = {1}) {
    return ShowReply(Call(node, kShardCall, CallFor(version, ids)));
  }

  void Restart(size_t node) {
    nodes_[node]->Kill(/*power_cut=*/true);
    nodes_[node]->Start();
    simulator_.RunFor(kAmpleTime);
  }

  void WipeAndStart(size_t node) {
    nodes_[node]->Kill(/*power_cut=*/true);
    nodes_[node]->disk().Wipe();
    nodes_[node]->Start();
  }

  uint64_t BytesFetched() const { return ShardMetrics::Get().repair_bytes.value() - bytes_fetched_before_; }

  const std::vector<NodeInfo> infos_ = {{"a", "host-a"}, {"b", "host-b"}, {"c", "host-c"}};
  NodeOptions options_{.controllers = {"nobody"}, .seeds = {"host-a", "host-b"}, .scan_bytes = 1024};
  TestCatalog control_{infos_};
  Simulator simulator_{1, false};
  Network network_{simulator_};
  LifeHandle life_ = NewLife("test");
  std::vector<std::unique_ptr<SimNode>> nodes_;
  const uint64_t bytes_fetched_before_ = ShardMetrics::Get().repair_bytes.value();
};

}  // namespace sheaf::sim
