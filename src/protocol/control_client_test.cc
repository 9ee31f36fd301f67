#include "protocol/control_client.h"

#include <gmock/gmock.h>

#include <deque>

namespace sheaf {
namespace {

constexpr Uid kDraft{9, 1};

Result<Bytes> InPhase(DraftPhase phase, Status error = {}) {
  DraftStatus status;
  status.id = kDraft;
  status.key = "key";
  status.phase = phase;
  status.number = phase == DraftPhase::kPublished ? 7 : 0;
  status.error = std::move(error);
  status.idle_timeout = kDefaultIdleTimeout;
  return Encode(status);
}

// Three controllers that give these replies in turn, and are then down.
class ControlClientTest : public ::testing::Test {
 protected:
  ControlClient Client(std::deque<Result<Bytes>> replies, Duration patience = {}) {
    replies_ = std::move(replies);
    const auto transport = [this](const std::string& controller, uint16_t type, const Bytes&,
                                  Duration) -> Result<Bytes> {
      sent_.emplace_back(std::stoul(controller), type);
      if (replies_.empty()) return Status(Code::kUnavailable, "connection refused");
      Result<Bytes> reply = replies_.front();
      replies_.pop_front();
      return reply;
    };
    const auto find = [] { return std::vector<std::string>{"0", "1", "2"}; };
    return {transport, find, {.patience = patience, .interrupted = [this] { return interrupted_; }}};
  }

  const CommitDraft commit_{{kDraft, "key"}, true};
  const Status missing_part_{Code::kInvalidArgument, "missing part 3"};
  bool interrupted_ = false;
  std::deque<Result<Bytes>> replies_;
  std::vector<std::pair<size_t, uint16_t>> sent_;
};

TEST_F(ControlClientTest, FindsTheLeaderAndStaysWithIt) {
  const Result<uint64_t> number = Client({Status(Code::kNotLeader, ""), InPhase(DraftPhase::kOpen),
                                          InPhase(DraftPhase::kCommitting), InPhase(DraftPhase::kPublished)})
                                      .Commit(commit_);
  EXPECT_EQ(*number, 7U);
  using ::testing::Pair;
  EXPECT_THAT(sent_, ::testing::ElementsAre(Pair(0, kGetDraft), Pair(1, kGetDraft), Pair(1, kCommitDraft),
                                            Pair(1, kCommitDraft)));
}

TEST_F(ControlClientTest, AFinishThatFindsItsDraftPublishedDoesNotSucceed) {
  const DraftStatus published{.id = kDraft, .key = "key", .phase = DraftPhase::kPublished, .number = 7};
  EXPECT_EQ(Client({Encode(published)}).Finish({.draft = {kDraft, "key"}}).status().code(), Code::kConflict);
  EXPECT_TRUE(Client({InPhase(DraftPhase::kCommitting)}).Finish({.draft = {kDraft, "key"}}).ok());
}

TEST_F(ControlClientTest, LosingTheControlPlaneDuringACommitIsAnUnknownOutcome) {
  const Status status = Client({InPhase(DraftPhase::kOpen)}).Commit(commit_).status();
  EXPECT_EQ(status.code(), Code::kUnknownOutcome);
  EXPECT_THAT(status.message(), ::testing::HasSubstr("key key"));
}

TEST_F(ControlClientTest, AnInterruptBeforeTheCommitCancelsTheDraft) {
  interrupted_ = true;
  const Result<uint64_t> number =
      Client({InPhase(DraftPhase::kOpen), InPhase(DraftPhase::kAborted, {Code::kCancelled, "cancelled"})})
          .BeginAndCommit({.kind = DraftKind::kRebalance});
  EXPECT_EQ(number.status().code(), Code::kCancelled);
  EXPECT_EQ(sent_.back().second, kCancelDraft);
}

TEST_F(ControlClientTest, AnInterruptEndsTheSearchForALeader) {
  interrupted_ = true;
  EXPECT_EQ(Client({}, 1h).Get(commit_.draft).status().code(), Code::kCancelled);
  EXPECT_EQ(Client({InPhase(DraftPhase::kOpen)}, 1h).Commit(commit_).status().code(), Code::kUnknownOutcome);
}

TEST_F(ControlClientTest, ARefusalIsFinalOnlyIfNoEarlierAttemptWentUnanswered) {
  EXPECT_EQ(Client({InPhase(DraftPhase::kOpen), missing_part_}).Commit(commit_).status().code(),
            Code::kInvalidArgument);
  const Status timeout(Code::kDeadlineExceeded, "");
  EXPECT_EQ(Client({InPhase(DraftPhase::kOpen), timeout, missing_part_}, 1h).Commit(commit_).status().code(),
            Code::kUnknownOutcome);
}

TEST_F(ControlClientTest, BeginReportsARefusalThatComesWhileItWaits) {
  const Status shortfall(Code::kNoSpace, "short by 7 MB");
  const auto begun =
      Client({InPhase(DraftPhase::kWaiting), InPhase(DraftPhase::kAborted, shortfall)}, 1h).Begin({});
  EXPECT_EQ(begun.status().code(), Code::kNoSpace);
  EXPECT_EQ(sent_.back().second, kGetDraft);
}

TEST_F(ControlClientTest, ADenialIsFinalOnlyIfNoControllerAcceptsTheCaller) {
  const Status denied(Code::kPermissionDenied, "certificate is not yet valid");
  const Status standby(Code::kNotLeader, "");
  EXPECT_TRUE(Client({denied, InPhase(DraftPhase::kOpen)}).Get(commit_.draft).ok());
  EXPECT_TRUE(
      Client({denied, standby, standby, denied, InPhase(DraftPhase::kOpen)}, 1h).Get(commit_.draft).ok());
  EXPECT_EQ(Client({denied, denied}, 1h).Get(commit_.draft).status().code(), Code::kPermissionDenied);
}

TEST_F(ControlClientTest, WaitingInTheQueueCostsNoPatience) {
  const Bytes queued = Encode(DraftStatus{.queued = true});
  EXPECT_TRUE(Client({queued, queued, InPhase(DraftPhase::kOpen)}).Begin({}).ok());
  EXPECT_EQ(Client({queued, Encode(DraftStatus()), queued}).Begin({}).status().code(), Code::kUnavailable);
}

TEST_F(ControlClientTest, ACommandIsRefusedOnlyIfNoTryCanHaveBeenAccepted) {
  const Bytes status = Encode(ClusterStatus());
  const Status silence(Code::kUnavailable, "");
  const Status refusal(Code::kConflict, "");
  const auto drop = [&](std::deque<Result<Bytes>> replies) {
    return Client(std::move(replies), 1h).Drop("m", true).code();
  };
  EXPECT_EQ(drop({silence, status, Status(Code::kNotLeader, ""), status, refusal}), Code::kConflict);
  EXPECT_EQ(drop({status, silence, status, refusal}), Code::kUnknownOutcome);
  EXPECT_EQ(drop({status, silence, status, Encode(Empty())}), Code::kOk);
  EXPECT_EQ(Client({}).Drop("m", true).code(), Code::kUnavailable);
}

// So it is before its first save, when it has dealt no seats and so counts no shard as short.
TEST(CheckKnowsVersions, ALeaderWithNoCatalogDoesNot) {
  ClusterStatus status;
  status.leader = "controller";
  status.shards = 6;
  EXPECT_EQ(CheckKnowsVersions(status).code(), Code::kUnavailable);
  status.nodes.emplace_back();
  EXPECT_EQ(CheckKnowsVersions(status).code(), Code::kUnavailable);
  status.cluster = {1, 1};
  EXPECT_TRUE(CheckKnowsVersions(status).ok());
}

TEST(ControlClient, ALostLeaderDoesNotPassForTheFailureOfAConfirmedChange) {
  const auto nobody = [](auto&&...) -> Result<Bytes> { return Status(Code::kUnavailable, "down"); };
  ControlClient control(nobody, [] { return std::vector<std::string>{"controller"}; }, {.patience = {}});
  EXPECT_EQ(control.GetStatusAfterChange().status().code(), Code::kUnknownOutcome);
}

}  // namespace
}  // namespace sheaf
