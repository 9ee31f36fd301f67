// Lookups that wait for a version.
#include "flight/scripted_flights.h"

namespace sheaf {
namespace {

TEST_F(FlightTest, AFewLookupsWakeTheirThreadOnlyForOneReplyEach) {
  Begin(LookupPath::kDirect);
  for (size_t lookups = 1; lookups <= 5; ++lookups) {
    Ask("wide", 100, {.deadline = 12ms});
    Go();
    EXPECT_EQ(dispatcher().LastAwaited().size(), lookups < 5 ? lookups : 0);
  }
}

TEST_F(FlightTest, ManyLookupsThatWaitedForAVersionStayWithinTheLimit) {
  Begin(LookupPath::kDirect, {.shards = kShards}, 1024);
  for (int i = 0; i < 64; ++i) Ask("wide", 1024, {.deadline = 1s, .min_version = 2});
  Go();
  Publish(2);
  size_t ids = 0;
  for (const Sent& sent : sent_) ids += HeaderOf(sent).id_count;
  EXPECT_GT(ids, 0);
  EXPECT_LE(ids * 1024, tuning::kMostBytesInFlight);
}

TEST_F(FlightTest, AnOldLookupThatIsSupersededWaitsForItsVersionUntilItsDeadline) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 1, {.deadline = 60s});
  Go();
  Wait(2s);
  Reply(sent_.front(), ShardCall::Parse(sent_.front().payload)->SupersededReply(2));
  Wait(5s);
  ConnectAll();
  Publish(2);
  Go();
  AnswerAll();
  ASSERT_EQ(asked.code(), Code::kOk);
  EXPECT_EQ(asked.answer->version(), 2);
}

TEST_F(FlightTest, ALookupThatOneShardHasConfirmedHeedsAnotherThatSaysItIsSuperseded) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 100, {.deadline = 1s});
  Go();
  const std::vector<Sent> calls = std::exchange(sent_, {});
  Answer(calls.front());
  Wait(10ms);
  Reply(calls.back(), ShardCall::Parse(calls.back().payload)->SupersededReply(2));
  Publish(2);
  AnswerAll();
  ASSERT_EQ(asked.code(), Code::kOk);
  EXPECT_EQ(asked.answer->version(), 2);
}

TEST_F(FlightTest, OnlyServersThatAnswerShowThatAFloorIsNotPublished) {
  Begin(LookupPath::kDirect);
  currency_->OnAsked(now_ - 1s);
  const Asked& hasty = Ask("wide", 1, {.deadline = 2s, .min_version = 2});
  const Asked& patient = Ask("wide", 1, {.deadline = 60s, .min_version = 2});
  Go();
  Wait(5s);
  EXPECT_EQ(hasty.code(), Code::kUnavailable);
  HearViewsFor(900ms);
  EXPECT_EQ(patient.code(), std::nullopt);
  HearViewsFor(200ms);
  EXPECT_EQ(patient.code(), Code::kVersionUnavailable);
}

TEST_F(FlightTest, ADozenSlowAnswersShowThatAFloorIsNotPublished) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 1, {.deadline = 60s, .min_version = 2});
  Go();
  for (int answers = 0; answers < 12; ++answers, Wait(400ms)) HearViewsFor(20ms);
  EXPECT_EQ(asked.code(), Code::kVersionUnavailable);
}

TEST_F(FlightTest, SoDoesASecondOfThem) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 1, {.deadline = 60s, .min_version = 2});
  Go();
  for (int answers = 0; answers < 3; ++answers) {
    EXPECT_EQ(asked.code(), std::nullopt);
    const Time left = now_;
    currency_->OnAsked(left);
    Wait(400ms);
    currency_->OnAnswer(Source::kNode, Health::kServing, left, now_);
  }
  EXPECT_EQ(asked.code(), Code::kVersionUnavailable);
}

TEST_F(FlightTest, NoPauseCountsThoughARequestWasOutMeanwhile) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 1, {.deadline = 60s, .min_version = 2});
  Go();
  for (const bool is_whole_process : {true, false}) {
    HearViewsFor(100ms);
    const Time left = now_;
    currency_->OnAsked(left);
    Wait(20ms);
    is_whole_process ? void(now_ += 5s) : Wait(5s);
    currency_->OnAnswer(Source::kNode, Health::kServing, left, now_);
    HearViewsFor(100ms);
    EXPECT_EQ(asked.code(), std::nullopt);
  }
}

TEST_F(FlightTest, APauseOfTheReaderDoesNotShowThatAFloorIsNotPublished) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 1, {.deadline = 60s, .min_version = 2});
  Go();
  HearViewsFor(40ms);
  now_ += 5s;  // The whole process.
  HearViewsFor(40ms);
  Wait(5s);  // Only the thread that asks for views.
  EXPECT_EQ(asked.code(), std::nullopt);
  Publish(2);
  AnswerAll();
  EXPECT_EQ(asked.code(), Code::kOk);
}

// gRPC's callers do not retry kVersionUnavailable, and a promotion may have returned.
TEST_F(FlightTest, CutOffNodesDoNotShowThatAModelHasOnlyHeldVersions) {
  in_router_ = true;
  Begin(LookupPath::kDirect);
  view_.held = std::exchange(view_.versions, {});
  view_.held.front().manifest.held = true;
  view_.published = view_.released = 1;
  ShowView();
  for (const uint64_t floor : {0, 1}) {
    for (const Health health : {Health::kServing, Health::kCutOff}) {
      const Asked& asked = Ask("wide", 1, {.deadline = 12ms, .min_version = floor});
      ready_.back().names_model = true;
      Go();
      currency_->OnAnswer(Source::kNode, health, now_, now_);
      Wait(20ms);
      EXPECT_EQ(asked.code(), health == Health::kServing ? Code::kVersionUnavailable : Code::kUnavailable);
    }
  }
}

TEST_F(FlightTest, AShortWaitWithNoAnswerDoesNotShowThatAFloorIsNotPublished) {
  Begin(LookupPath::kDirect);
  for (const bool is_answered : {false, true}) {
    currency_->OnAnswer(Source::kNode, Health::kServing, is_answered ? now_ : now_ - 1ms, now_);
    const Asked& asked = Ask("wide", 1, {.deadline = 12ms, .min_version = 2});
    Go();
    Wait(20ms);
    EXPECT_EQ(asked.code(), is_answered ? Code::kVersionUnavailable : Code::kUnavailable);
  }
}

TEST_F(FlightTest, AnotherModelsVersionIsNoFloorThoughTheClientHasRaisedIt) {
  Begin(LookupPath::kDirect);
  view_.others = {2};
  Publish(3);
  const Asked& asked = Ask("wide", 1, {.deadline = 1s, .min_version = 2});
  ready_.back().request.min_version = 3;
  Go();
  EXPECT_EQ(asked.code(), Code::kInvalidArgument);
}

TEST_F(FlightTest, AFloorFromBeforeTheModelIsRefusedThoughTheLookupCameBeforeItsView) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 1, {.deadline = 1s, .min_version = 2});
  ready_.back().names_model = true;
  Go();
  view_.first = 3;
  Publish(3);
  EXPECT_EQ(asked.code(), Code::kNotFound);
}

TEST_F(FlightTest, AModelWithNoVersionIsSoughtOnlyUntilANodeWithALeaseHasAnswered) {
  Begin(LookupPath::kAuto);
  view_.versions.clear();
  ShowView();
  Ask("wide", 1, {.deadline = 1s});
  Go();
  EXPECT_EQ(seeks_, 1);
  currency_->OnAnswer(Source::kNode, Health::kServing, now_, now_);
  Wait(1s);
  EXPECT_EQ(seeks_, 1);
}

TEST_F(FlightTest, OnlyAServerWithALeaseTellsASnapshotOrAGrpcCallerThatAVersionIsNotPublished) {
  Begin(LookupPath::kDirect);
  for (const Health health : {Health::kCutOff, Health::kServing}) {
    const Asked& snapshot = Ask("wide", 1, {.deadline = 12ms});
    ready_.back().exact.number = 2;
    const Asked& grpc = Ask("wide", 1, {.deadline = 12ms, .min_version = 2});
    ready_.back().names_model = true;
    Go();
    currency_->OnAnswer(Source::kNode, health, now_, now_);
    Wait(20ms);
    EXPECT_EQ(snapshot.code(), health == Health::kCutOff ? Code::kUnavailable : Code::kVersionUnavailable);
    EXPECT_EQ(grpc.code(), snapshot.code());
  }
}

TEST_F(FlightTest, ANewVersionDoesNotRestartALargeLookupWhoseOwnHasBeenConfirmed) {
  Begin(LookupPath::kDirect, {.shards = kShards}, 1024);
  const Asked& asked = Ask("wide", 40'000, {.deadline = 60s});
  Go();
  for (const Sent& sent : std::exchange(sent_, {})) Answer(sent);
  ASSERT_FALSE(sent_.empty());
  for (const Sent& sent : sent_) EXPECT_FALSE(ShardCall::Parse(sent.payload)->IsSuperseded(2));
  AnswerAll();
  EXPECT_TRUE(asked.is_confirmed());
}

}  // namespace
}  // namespace sheaf
