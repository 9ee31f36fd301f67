#include "writer/table_scan.h"

#include <gtest/gtest.h>

#include "net/server.h"
#include "protocol/scan_messages.h"

namespace sheaf {
namespace {

// One holder of an empty table. It answers nothing by itself.
class TableScanTest : public testing::Test {
 protected:
  TableScanTest() {
    server_.Handle(kScanTable, kAnyRight, [this](const Bytes&, const Responder& responder) {
      calls_.push_back(responder);
      last_called_ = Now();
    });
    SHEAF_CHECK(server_.Listen("127.0.0.1:0").ok());
  }

  // `act` runs on the holder's loop, several times a second.
  Status Scan(const std::function<void()>& act, int times = 1) {
    HeldVersion held{.manifest = {.plan = {.shards = 1}, .tables = {{"t", {8, ElementType::kUint8}}}},
                     .holders = {{{.name = "node", .address = server_.address()}}}};
    held.holders[0].insert(held.holders[0].begin(), other_holders_.begin(), other_holders_.end());
    locates_ = 0;
    const auto locate = [&]() -> Result<HeldVersion> {
      if (locates_++ > 0) SHEAF_TRY(later_views_);
      return held;
    };
    const auto poll = [&] {
      loop_.Call(act);
      return Status();
    };
    TableScanner scanner(Security::Insecure(), {.locate = locate, .poll = poll});
    for (; times > 0; --times)
      SHEAF_TRY(scanner.Scan("t", TableScanner::Content::kRows, [](const RecordBatch&) { return Status(); }));
    return {};
  }

  EventLoop loop_{"node"};
  std::vector<Responder> calls_;
  Time last_called_;
  int locates_ = 0;
  Status later_views_;
  std::vector<NodeInfo> other_holders_;
  Server server_{loop_, Security::Insecure({.role = Role::kShard, .name = "node"})};
};

// The second call's timeout is 4 s. Repeats of the first one's late reply stand for a slow link's trickle.
TEST_F(TableScanTest, OnceEveryHolderHasBeenLateItWaitsWhileBytesArrive) {
  const Status scanned = Scan([&] {
    if (calls_.size() < 2) return;
    calls_[Now() - last_called_ > 5s ? 1 : 0].Reply(ScannedRows{.records = {.table = "t", .row_bytes = 8}});
  });
  EXPECT_TRUE(scanned.ok()) << scanned.message();
}

TEST_F(TableScanTest, AfterSuchAWaitItTurnsToAnotherHolder) {
  std::atomic<int> others_calls = 0;
  Server other(loop_, Security::Insecure({.role = Role::kShard, .name = "other"}));
  const ScannedRows last{.records = {.table = "t", .row_bytes = 8}};
  other.Handle(kScanTable, kAnyRight, [&](const Bytes&, const Responder& responder) {
    ++others_calls <= 2 ? responder.Fail({Code::kUnavailable, "restarting"}) : responder.Reply(last);
  });
  ASSERT_TRUE(other.Listen("127.0.0.1:0").ok());
  other_holders_ = {{.name = "other", .address = other.address()}};
  const Status scanned = Scan([&] {
    const ScannedRows first{.records = last.records, .next = Bytes::Copy(AsBytes(std::string("more")))};
    if (calls_.size() == 2) calls_[Now() - last_called_ > 3s ? 1 : 0].Reply(first);
    if (calls_.size() > 2) calls_.back().Reply(last);
  });
  EXPECT_TRUE(scanned.ok()) << scanned.message();
  EXPECT_EQ(others_calls, 3);
}

TEST_F(TableScanTest, AnOutageOfTheSeedsTooIsOutwaitedButARetiredVersionIsNot) {
  const auto fail_once = [&] {
    if (calls_.size() == 1) calls_[0].Fail({Code::kUnavailable, "restarting"});
    if (calls_.size() == 2) calls_[1].Reply(ScannedRows{.records = {.table = "t", .row_bytes = 8}});
  };
  later_views_ = {Code::kUnavailable, "no seed answers"};
  EXPECT_EQ(Scan(fail_once).code(), Code::kOk);
  loop_.Call([&] { calls_.clear(); });
  later_views_ = {Code::kVersionUnavailable, "retired"};
  EXPECT_EQ(Scan(fail_once).code(), Code::kVersionUnavailable);
}

// Each answer lists all the tables, so asking for each would be quadratic.
TEST_F(TableScanTest, AVersionIsLocatedOnceForAllItsTables) {
  const auto answer = [&] {
    for (const Responder& call : std::exchange(calls_, {}))
      call.Reply(ScannedRows{.records = {.table = "t", .row_bytes = 8}});
  };
  EXPECT_EQ(Scan(answer, /*times=*/3).message(), "");
  EXPECT_EQ(locates_, 1);
}

TEST_F(TableScanTest, ASilentHolderIsGivenUp) {
  EXPECT_EQ(Scan([] {}).code(), Code::kUnavailable);
}

}  // namespace
}  // namespace sheaf
