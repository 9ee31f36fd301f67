// Real threads, sockets and folders. The agent's decisions are tested in tests/sim.
#include "shard/shard_server.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

#include "base/test_memory_limit.h"
#include "model/caller_messages.h"
#include "model/read_messages.h"
#include "protocol/leader_notice.h"
#include "protocol/node_messages.h"
#include "protocol/scan_messages.h"
#include "shard/test_catalog.h"

namespace sheaf {
namespace {

constexpr Duration kPatience = 60s;

// Two nodes, and a controller that sends no catalog.
class ShardServerTest : public testing::Test {
 protected:
  void SetUp() override {
    controller_.Handle(kHeartbeat, kAnyRight, [this](const Bytes& request, const Responder& responder) {
      node_holds_after_ = Decode<Heartbeat>(request)->hold_after;
      if (hold_after_ == 0) return responder.Fail({Code::kNotLeader, "nobody leads"});
      responder.Reply(HeartbeatReply{.hold_after = hold_after_});
    });
    ASSERT_TRUE(controller_.Listen("127.0.0.1:0").ok());
    for (size_t i = 0; i < nodes_.size(); ++i) Start(i);
  }
  void TearDown() override {
    nodes_ = {};
    std::filesystem::remove_all(folder_);
  }

  Result<std::unique_ptr<ShardServer>> TryStart(size_t node) {
    const std::string name = Cat("node", node);
    NodeOptions options{.self = {.info = {.name = name}}, .controllers = {controller_.address()}};
    // The node advertises no address, so only the name lets it take a peer's catalog. Each test has its
    // own, since another test's node may get the port of one that has stopped.
    options.cluster_name = folder_.filename();
    return ShardServer::Start(
        {.node = options, .listen = "127.0.0.1:0", .data_dir = folder_ / name, .threads = 2},
        Security::Insecure({.role = Role::kShard}), [] { ADD_FAILURE() << "the node halted"; });
  }
  void Start(size_t node) { nodes_.at(node) = *TryStart(node); }

  TestCatalog NewCatalog() {
    return TestCatalog({{"node0", nodes_[0]->address()}, {"node1", nodes_[1]->address()}});
  }

  // Rows have a connection of their own, as a real writer's do.
  template <class Message>
  Status TrySend(size_t node, uint16_t type, const Message& message) {
    BlockingRpc& rpc = type == kCompareCatalogs ? peer_ : writer_;
    return rpc.Call(nodes_.at(node)->address(), type, Encode(message), kPatience).status();
  }

  // Waits out a node that is still loading.
  template <class Message>
  void Send(size_t node, uint16_t type, const Message& message) {
    Await([&] { return TrySend(node, type, message).ok(); });
  }

  std::string Read(size_t node, const Uid& version, const std::vector<uint64_t>& ids) {
    return ShowReply(reader_.Call(nodes_.at(node)->address(), kShardCall, CallFor(version, ids), kPatience));
  }

  static void Await(const std::function<bool()>& condition) {
    const Time give_up = Now() + kPatience;
    while (!condition()) {
      ASSERT_LT(Now(), give_up);
      std::this_thread::sleep_for(2ms);
    }
  }

  // Only node 0 gets the rows.
  Uid Publish(TestCatalog& control, ChangeKind change, const TestRows& rows) {
    const Uid version = control.Open(change, rows);
    Send(0, kCompareCatalogs, control.News());
    Send(0, kWriteRows, control.Rows());
    Send(0, kFinishUpload, control.Tally());
    control.Seal();
    Send(0, kCompareCatalogs, control.News());
    Await([&] { return Read(0, version, {}).empty(); });
    control.Publish();
    Send(0, kCompareCatalogs, control.News());
    return version;
  }

  std::filesystem::path folder_ = std::filesystem::path(testing::TempDir()) / Cat("shard-", Uid::New());
  std::atomic<uint64_t> hold_after_ = 0, node_holds_after_ = 0;
  EventLoop loop_{"controller"};
  Server controller_{loop_, Security::Insecure({.role = Role::kController})};
  BlockingRpc peer_{Security::Insecure()};
  BlockingRpc writer_{Security::Insecure()};
  BlockingRpc reader_{Security::Insecure()};
  std::array<std::unique_ptr<ShardServer>, 2> nodes_;
};

TEST_F(ShardServerTest, ServesWhatAPeerSentItAfterARestart) {
  TestCatalog control = NewCatalog();
  const Uid version = Publish(control, ChangeKind::kReplace, CountingRows(100'000, 500));
  Send(1, kCompareCatalogs, control.News());
  Await([&] { return Read(1, version, {}).empty(); });

  nodes_ = {};
  Start(1);
  Await([&] { return Read(1, version, {}).empty(); });
  EXPECT_EQ(Read(1, version, {99'999, 100'000, 0, 0}), "100499 missing 500 500");
}

// Open: journal/bugs/repair-kills-full-peers.md.
TEST_F(ShardServerTest, KnownGapItBuildsNoPieceForAPeerThatItsContainerCannotHold) {
  TestCatalog control = NewCatalog();
  const Uid version = Publish(control, ChangeKind::kReplace, CountingRows(100'000, 0));
  const ScanCopy scan{.key = {version, 0}, .tables = {"table"}, .max_bytes = 1 << 20};
  Send(0, kScanCopy, scan);
  const TestMemoryLimit full(64, /*used_mebibytes=*/64);
  const Result<Bytes> piece = writer_.Call(nodes_[0]->address(), kScanCopy, Encode(scan), kPatience);
  const size_t piece_bytes = piece.ok() ? piece->size() : 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(piece_bytes, 100'000U), "piece_bytes");
}

TEST_F(ShardServerTest, AHeldVersionIsOnlyComingUntilTheLeaderSaysSoOrIsLost) {
  TestCatalog control = NewCatalog();
  nodes_[1] = nullptr;
  const auto shows = [&](uint64_t current, uint64_t coming) {
    Await([&] {
      const auto reply =
          reader_.CallMessage<GetViewReply>(nodes_[0]->address(), kGetView, GetViewRequest(), kPatience);
      if (!reply.ok() || !reply->view) return false;
      EXPECT_LE(reply->view->newest_number(), current);
      return reply->view->newest_number() == current &&
             (reply->view->coming ? reply->view->coming->manifest.number : 0) == coming;
    });
  };
  Publish(control, ChangeKind::kReplace, CountingRows(10, 0));
  shows(1, 0);
  hold_after_ = 1;
  Await([&] { return node_holds_after_ == 1; });
  const Uid second = Publish(control, ChangeKind::kPatch, CountingRows(10, 100));
  shows(1, 2);
  EXPECT_EQ(Read(0, second, {5}), "105");
  hold_after_ = 2;
  shows(2, 0);
  Publish(control, ChangeKind::kPatch, CountingRows(10, 200));
  shows(2, 3);
  hold_after_ = 0;
  shows(3, 0);
}

TEST(ReadPath, RefusesACallThatWaitedPastItsDeadline) {
  const ShardCallHeader header{.remaining_us = 5000};
  const ByteSpan call = std::as_bytes(std::span(&header, 1));
  const ReadPath empty;
  EXPECT_EQ(empty.Answer(call, 4ms).status().code(), Code::kVersionUnavailable);
  EXPECT_EQ(empty.Answer(call, 6ms).status().code(), Code::kDeadlineExceeded);
}

TEST_F(ShardServerTest, ReadsStayExactWhileVersionsComeAndGo) {
  TestCatalog control = NewCatalog();
  const Uid first = Publish(control, ChangeKind::kReplace, CountingRows(1000, 0));
  std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const std::string answer = Read(0, first, {5, 999, 1000});
      ASSERT_TRUE(answer == "5 999 missing" || answer == "version_unavailable") << answer;
      std::this_thread::sleep_for(200us);
    }
  });
  for (uint64_t round = 1; round <= 5; ++round) {
    const Uid version = Publish(control, ChangeKind::kPatch, CountingRows(100, 1000 * round));
    EXPECT_EQ(Read(0, version, {5, 999}), Cat(1000 * round + 5, " 999"));
    if (round >= 3) control.RetireOldest();
  }
  Await([&] { return Read(0, first, {5}) == "version_unavailable"; });
}

// A caller picks its connection's thread, and may then send anything. ThreadSanitizer judges this test too.
TEST_F(ShardServerTest, AnswersEachMessageOnEveryKindOfConnectionDuringAnUpload) {
  TestCatalog control = NewCatalog();
  const Uid first = Publish(control, ChangeKind::kReplace, CountingRows(1000, 0));
  Send(1, kCompareCatalogs, control.News());
  Send(0, kGetView, GetViewRequest());
  for (uint64_t round = 1; round <= 3; ++round) {
    const CopyKey draft = {control.Open(ChangeKind::kPatch, CountingRows(100, 1000 * round)), 0};
    const CopyKey copy = {first, 0};
    const CatalogNews news = control.News();
    Send(0, kCompareCatalogs, news);
    const WriteRows rows = control.Rows();
    const std::vector<std::pair<uint16_t, Bytes>> messages = {
        {kGetMetrics, {}},
        {kReportLookups, Encode(LookupReport())},
        {kShardCall, CallFor(first, {5})},
        {kGetView, Encode(GetViewRequest())},
        {kLeaderNotice, Encode(LeaderNotice{controller_.address()})},
        {kWriteRows, Encode(rows)},
        {kFinishUpload, Encode(control.Tally())},
        {kWriterPing, Encode(Empty())},
        {kScanTable, Encode(ScanTable{.version = first, .table = "table"})},
        {kCompareCatalogs, Encode(news)},
        {kFindCopy, Encode(FindCopy{.key = copy})},
        {kScanCopy, Encode(ScanCopy{.key = copy, .tables = {"table"}, .max_bytes = 1000})},
        {kKeepCopies, Encode(KeepCopies{{copy}})},
        {kConfirmCopies, Encode(NodeCopies{.keys = {copy}})},
        {kReplayUpload, Encode(ReplayUpload{.draft = draft, .upload = rows.upload})}};
    std::vector<std::jthread> callers;
    callers.reserve(messages.size());
    for (const auto& purpose : messages) {
      callers.emplace_back([&] {
        BlockingRpc rpc(Security::Insecure());
        const auto send = [&](const auto& message) {
          return rpc.Call(nodes_[0]->address(), message.first, message.second, kPatience).status();
        };
        std::ignore = send(purpose);
        for (int repeat = 0; repeat < 5; ++repeat) {
          for (const auto& message : messages)
            EXPECT_EQ(send(message).ToString(), "ok") << message.first << " after " << purpose.first;
        }
      });
    }
    callers.clear();
    control.Seal();
    Send(0, kCompareCatalogs, control.News());
    Await([&] { return Read(0, draft.version, {}).empty(); });
    control.Publish();
    EXPECT_EQ(Read(0, draft.version, {5, 999}), Cat((1000 * round) + 5, " 999"));
  }
}

TEST_F(ShardServerTest, AWriterHearsWhyItsRowsAreRefused) {
  TestCatalog control = NewCatalog();
  control.Open(ChangeKind::kReplace, CountingRows(10, 100));
  const WriteRows rows = control.Rows();
  Send(0, kCompareCatalogs, control.News());
  Send(0, kWriteRows, rows);

  WriteRows stray = rows;
  stray.batches[0].table = "other";
  EXPECT_EQ(TrySend(0, kWriteRows, stray).code(), Code::kInvalidArgument);

  control.catalog.drafts.clear();
  Send(0, kCompareCatalogs, control.News());
  Await([&] { return TrySend(0, kWriteRows, rows).code() == Code::kCancelled; });
}

TEST_F(ShardServerTest, RefusesAFolderThatAnotherNodeUses) { EXPECT_FALSE(TryStart(0).ok()); }

}  // namespace
}  // namespace sheaf
