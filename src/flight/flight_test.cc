// Lookups that share a flight, or wait for a silent shard. Each KnownGap test pins an open bug, and fails
// once that is fixed.
#include "flight/scripted_flights.h"

namespace sheaf {
namespace {

using ::testing::HasSubstr;
using ::testing::SizeIs;

// Sharing a flight

TEST_F(FlightTest, TheLargestLookupsEachAwaitOnlySomeOfTheirRowsAndLeaveRoomForOthers) {
  Begin(LookupPath::kRouters, {.shards = kShards}, kMaxRowBytes);
  for (int i = 0; i < 2; ++i) Ask("wide", kMaxAnswerBytes / kMaxRowBytes, {.deadline = 1s});
  Go();
  EXPECT_THAT(sent_, SizeIs(2 * 8));
  const Asked& small = Ask("wide", 1, {.deadline = 1s});
  Go();
  Answer(Sent(sent_.back()));
  EXPECT_EQ(small.code(), Code::kOk);
}

TEST_F(FlightTest, ARoutersPartialReplyComesInTimeForEachLookupThatItIsFor) {
  Begin(LookupPath::kRouters);
  Ask("wide", 1, {.deadline = 1s, .allow_partial = true});
  Ask("wide", 10, {.deadline = 200ms, .allow_partial = true});
  Ask("wide", 100, {.deadline = 205ms, .allow_partial = true});
  Go();
  ASSERT_THAT(sent_, SizeIs(2));
  EXPECT_EQ(HeaderOf(sent_[1]).id_count, 110);
  EXPECT_LT(HeaderOf(sent_[1]).remaining_us, 200'000);
}

TEST_F(FlightTest, LookupsGoSeparatelyWhileARouterLacksAShard) {
  Begin(LookupPath::kRouters);
  const Asked& sound = Ask("wide", 1, {.deadline = 1s});
  Ask("wide", 10, {.deadline = 1s});
  Go();
  Wait(400ms);
  Reply(std::exchange(sent_, {}).at(0), Error(Code::kUnavailable, "replicas of shard 3"));
  Wait(100ms);
  std::erase_if(sent_, [](const Sent& sent) { return HeaderOf(sent).id_count != 1; });
  AnswerAll();
  EXPECT_EQ(sound.code(), Code::kOk);

  Wait(1min);
  ConnectAll();
  sent_.clear();
  for (int i = 0; i < 2; ++i) Ask("wide", 1, {.deadline = 1s});
  Go();
  EXPECT_THAT(sent_, SizeIs(1));
}

TEST_F(FlightTest, SoDoTheyOnceItHasWaitedForASilentOneButNotIfItWasOnlyLate) {
  Begin(LookupPath::kRouters);
  for (const Reason reason : {Reason::kNone, kShardIsSilent}) {
    const Asked& sound = Ask("wide", 1, {.deadline = 500ms});
    const Asked& doomed = Ask("wide", 10, {.deadline = 500ms});
    Go();
    Wait(440ms);
    const Status refusal(Code::kDeadlineExceeded, "replicas of shard 3", reason);
    Reply(std::exchange(sent_, {}).at(0), refusal);
    for (const Sent& sent : std::exchange(sent_, {}))
      HeaderOf(sent).id_count == 1 ? Answer(sent) : Reply(sent, refusal);
    EXPECT_EQ(sound.code(), reason == kShardIsSilent ? Code::kOk : Code::kDeadlineExceeded);
    ASSERT_EQ(doomed.code(), Code::kDeadlineExceeded);
    EXPECT_EQ(doomed.answer->status().reason(), Reason::kNone);
  }
}

TEST_F(FlightTest, ARouterSaysThatAShardIsSilentOnlyIfItsNodesHaveSaidNothingWhileOthersAnswered) {
  in_router_ = true;
  Begin(LookupPath::kDirect);
  const auto reason_after = [&](const auto& meanwhile) {
    ConnectAll();
    sent_.clear();
    const Asked& asked = Relay100Ids({.deadline = 200ms});
    Go();
    Wait(190ms);
    meanwhile();
    Wait(10ms);
    EXPECT_EQ(asked.code(), Code::kDeadlineExceeded);
    return asked.answer->status().reason();
  };
  EXPECT_EQ(reason_after([&] { AnswerAll(/*silent=*/0); }), kShardIsSilent);
  EXPECT_EQ(reason_after([] {}), Reason::kNone);
  const auto answer_a_probe_too = [&] {
    AnswerAll(/*silent=*/0);
    AnswerProbes();
  };
  EXPECT_EQ(reason_after(answer_a_probe_too), Reason::kNone);
}

TEST_F(FlightTest, OrIfTheyHaveAnsweredOnlyProbesForSeconds) {
  in_router_ = true;
  Begin(LookupPath::kDirect);
  const Asked& asked = Relay100Ids({.deadline = 3s});
  for (Go(); !asked.answer; Wait(1ms)) {
    std::erase_if(sent_, [](const Sent& sent) { return HeaderOf(sent).shard == 0; });
    AnswerAll();
    AnswerProbes();
  }
  EXPECT_EQ(asked.code(), Code::kDeadlineExceeded);
  EXPECT_EQ(asked.answer->status().reason(), kShardIsSilent);
}

// Or its callers would take that for overload, and hold lookups back that the nodes could answer.
TEST_F(FlightTest, ItSaysSoThoughAReplicaWithoutTheRowsKeepsRefusing) {
  in_router_ = true;
  holders_ = {{0, 1}};
  Begin(LookupPath::kDirect, {.shards = 1});
  const Asked& asked = Relay100Ids({.deadline = 200ms});
  for (Go(); !asked.answer; Wait(1ms)) {
    for (const Sent& call : std::exchange(sent_, {})) {
      if (call.peer == 0) Reply(call, Error(Code::kVersionUnavailable, "not held"));
    }
  }
  EXPECT_EQ(asked.code(), Code::kDeadlineExceeded);
  EXPECT_EQ(asked.answer->status().reason(), kShardIsSilent);
}

TEST_F(FlightTest, ALookupThatWasCancelledOnItsWayDoesNotWaitForRoom) {
  Begin(LookupPath::kDirect, {.shards = kShards}, 1024);
  for (int i = 0; i < 4; ++i) Ask("wide", 4096, {.deadline = 1h});
  Go();
  const std::stop_source stop;
  stop.request_stop();
  const Asked& asked = Ask("wide", 1, {.deadline = 1h, .cancel = stop.get_token()});
  Go();
  EXPECT_EQ(asked.code(), Code::kCancelled);
}

TEST_F(FlightTest, AThreadWakesInTimeToHedgeARouterThoughItHasReadNoOtherReply) {
  Begin(LookupPath::kAuto, kTwoLanesAndTwoWide);
  ShowRouters(2);
  Asked& asked = Ask("wide", 100, {.deadline = 12ms});
  asked.tables = {"laned", "wide"};
  asked.lengths = {50, 50};
  ready_.back().request.tables = asked.tables;
  ready_.back().request.lengths = asked.lengths;
  Go();
  const std::vector<Sent> calls = std::exchange(sent_, {});
  const Time in_time = now_ + 5ms;
  ASSERT_LE(dispatcher().next_tick(), in_time);
  now_ = dispatcher().next_tick();
  for (const Sent& call : std::span(calls).subspan(1)) Answer(call);
  Wait(in_time - now_);
  EXPECT_THAT(sent_, testing::Not(SizeIs(0)));
}

TEST_F(FlightTest, NodesMayWaitAsLongAsARoutersCycleOnlyIfTheFlightWaitsForARouter) {
  Begin(LookupPath::kAuto, kTwoLanesAndTwoWide);
  uint32_t alone_us = 0;
  for (int i = 0; i < 40; ++i, Wait(20ms)) {
    Ask("laned", 100, {.deadline = 12ms});
    Go();
    alone_us = HeaderOf(sent_.at(0)).patience_us;
    AnswerAll();
  }
  EXPECT_EQ(alone_us, 1000);
  Asked& asked = Ask("wide", 100, {.deadline = 12ms});
  ready_.back().request.tables = asked.tables = {"laned", "wide"};
  ready_.back().request.lengths = asked.lengths = {50, 50};
  Go();
  ASSERT_GT(sent_.size(), 1);
  for (const Sent& call : sent_) EXPECT_EQ(HeaderOf(call).patience_us, call.peer < kRouter ? 2000 : 1000);
}

TEST_F(FlightTest, AfterAShardRefusesForALimitTheOthersAreSparedForAWhile) {
  Begin(LookupPath::kDirect);
  Ask("wide", 100, {.deadline = 1s});
  Go();
  Reply(Sent(sent_.at(0)), OverLimitError("ranker", 10));
  AnswerAll();
  Wait(10ms);
  const Asked& held_back = Ask("wide", 100, {.deadline = 1s});
  Go();
  EXPECT_THAT(sent_, SizeIs(0));
  ASSERT_NE(held_back.answer, nullptr);
  EXPECT_TRUE(IsOverLimit(held_back.answer->status()));
  Wait(1s);
  Ask("wide", 100, {.deadline = 1s});
  Go();
  EXPECT_THAT(sent_, SizeIs(kShards));
}

// A silent shard

TEST_F(FlightTest, ALargePartialLookupGetsAllTheRowsOfTheOtherShards) {
  Begin(LookupPath::kDirect, {.shards = kShards}, 256);
  const Asked& asked = Ask("wide", 400'000, {.deadline = 3s, .allow_partial = true});
  Go();
  for (int i = 0; i < 300 && !asked.answer; ++i, Wait(10ms)) AnswerAll(/*silent=*/0);
  ASSERT_EQ(asked.code(), Code::kOk);
  std::vector<std::byte> rows(asked.answer->row_bytes());
  std::vector<RowStatus> statuses(asked.ids.size());
  ASSERT_TRUE(asked.answer->CopyTo(rows, statuses).ok());
  EXPECT_NEAR(std::ranges::count(statuses, RowStatus::kFound), 300'000, 3000);
}

TEST_F(FlightTest, APartialLookupDoesNotWaitForAShardThatHasLongBeenSilent) {
  Begin(LookupPath::kDirect);
  const Asked& first = Ask("wide", 100, {.deadline = 1s, .allow_partial = true});
  Go();
  AnswerAll(/*silent=*/0);
  Wait(400ms);
  EXPECT_EQ(first.code(), std::nullopt);
  Wait(200ms);
  const Asked& second = Ask("wide", 100, {.deadline = 1s, .allow_partial = true});
  Go();
  AnswerAll(/*silent=*/0);
  Wait(1ms);
  ASSERT_EQ(second.code(), Code::kOk);
  EXPECT_FALSE(second.answer->complete());
}

TEST_F(FlightTest, APatientLookupOfASilentShardGivesWayOnlyToOthersThatWait) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 100, {.deadline = 1h});
  Go();
  AnswerAll(/*silent=*/0);
  Wait(15s);  // Its link is replaced after 10 s, and the server's hello then earns it a little time.
  EXPECT_EQ(asked.code(), std::nullopt);
  LetOthersWait();
  Wait(200ms);
  ASSERT_EQ(asked.code(), Code::kUnavailable);
  EXPECT_THAT(asked.answer->status().message(), HasSubstr("shard 0"));
}

TEST_F(FlightTest, ALookupThatAwaitsOnlyASilentShardLeavesItsRoomToOthers) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 100, {.deadline = 1s});
  Go();
  const Sent unanswered = *std::ranges::find(sent_, 0, &Sent::peer);
  AnswerAll(/*silent=*/0);
  EXPECT_GT(dispatcher().bytes_in_flight(), 0);
  Wait(10ms);
  EXPECT_EQ(dispatcher().bytes_in_flight(), 0);
  Answer(unanswered);
  EXPECT_EQ(asked.code(), Code::kOk);
  EXPECT_EQ(dispatcher().bytes_in_flight(), 0);
}

TEST_F(FlightTest, OneThatAwaitsABusyShardKeepsIt) {
  Begin(LookupPath::kDirect);
  Ask("wide", 100, {.deadline = 1s});
  Go();
  AnswerAll(/*silent=*/0);
  for (size_t others = 1; others <= 100; ++others, Wait(1ms)) {
    Ask("wide", 100, {.deadline = 1s});
    Go();
    AnswerAll();
    ASSERT_GT(dispatcher().bytes_in_flight(), 0);
  }
}

TEST_F(FlightTest, TheMemoryOfThoseThatLeaveTheirRoomIsBoundedAndComesBack) {
  constexpr size_t kMebibyte = size_t{1} << 20;
  Begin(LookupPath::kDirect, {.shards = kShards}, 1024);
  for (int round = 0; round < 2; ++round, Wait(1min)) {
    ConnectAll();
    size_t aside = 0;
    for (; dispatcher().bytes_in_flight() == 0; ++aside) {
      ASSERT_LT(aside, 1000);
      Ask("wide", 1020, {.deadline = 1min});
      Go();
      AnswerAll(/*silent=*/0);
      Wait(100ms);
    }
    EXPECT_EQ(aside - 1, SharedBudget::kAside.bytes() / kMebibyte);
  }
}

TEST_F(FlightTest, KnownGapItKeepsItsRoomAtARouterThatAwaitsASilentShardButAnswersOthers) {
  Begin(LookupPath::kRouters);
  Ask("wide", 100, {.deadline = 1s});
  Go();
  constexpr size_t kOthers = 200;
  for (size_t i = 0; i < kOthers; ++i, Wait(1ms)) {
    Ask("wide", 1, {.deadline = 1s});
    Go();
    Answer(Sent(sent_.back()));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(dispatcher().bytes_in_flight(), 0), "bytes_in_flight");
}

// Shard 0's node has not greeted in two seconds.
class SlowFirstDialTest : public FlightTest {
 protected:
  const Asked& AskMeanwhile(size_t ids, bool allow_partial) {
    undialled_ = {0};
    Begin(LookupPath::kDirect, {.shards = kShards}, 256);
    Wait(2s);
    const Asked& asked = Ask("wide", ids, {.deadline = 3s, .allow_partial = allow_partial});
    Go();
    return asked;
  }
};

TEST_F(SlowFirstDialTest, AClientsPartialLookupIsWholeIfTheNodeGreetsInTime) {
  const Asked& asked = AskMeanwhile(100, /*allow_partial=*/true);
  HearOnlyFromNodesFor(2900ms);
  Connect(0);
  AnswerAll();
  ASSERT_EQ(asked.code(), Code::kOk);
  EXPECT_TRUE(asked.answer->complete());
}

TEST_F(SlowFirstDialTest, ALargePartialLookupStillGetsAllTheRowsOfTheOtherShards) {
  const Asked& asked = AskMeanwhile(400'000, /*allow_partial=*/true);
  HearOnlyFromNodesFor(3s);
  ASSERT_EQ(asked.code(), Code::kOk);
  std::vector<std::byte> rows(asked.answer->row_bytes());
  std::vector<RowStatus> statuses(asked.ids.size());
  ASSERT_TRUE(asked.answer->CopyTo(rows, statuses).ok());
  EXPECT_NEAR(std::ranges::count(statuses, RowStatus::kFound), 300'000, 3000);
}

TEST_F(SlowFirstDialTest, ALookupGivesWayToOthersThatWait) {
  const Asked& asked = AskMeanwhile(100, /*allow_partial=*/false);
  LetOthersWait();
  HearOnlyFromNodesFor(200ms);
  EXPECT_EQ(asked.code(), Code::kUnavailable);
}

TEST_F(SlowFirstDialTest, ARouterLeavesItsCallerTimeToAskAnother) {
  in_router_ = true;
  const Asked& asked = AskMeanwhile(100, /*allow_partial=*/false);
  HearOnlyFromNodesFor(1500ms);
  EXPECT_EQ(asked.code(), Code::kUnavailable);
}

TEST_F(SlowFirstDialTest, ALookupLeavesItsRoomSoThatNoOtherNeedWait) {
  const Asked& asked = AskMeanwhile(100, /*allow_partial=*/false);
  HearOnlyFromNodesFor(10ms);
  EXPECT_EQ(dispatcher().bytes_in_flight(), 0);
  HearOnlyFromNodesFor(2s);
  Connect(0);
  AnswerAll();
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_F(SlowFirstDialTest, KnownGapARoutersPartialLookupLacksRowsThoughTheNodeGreetsInTime) {
  in_router_ = true;
  const Asked& asked = AskMeanwhile(100, /*allow_partial=*/true);
  HearOnlyFromNodesFor(500ms);
  Connect(0);
  AnswerAll();
  ASSERT_EQ(asked.code(), Code::kOk);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(asked.answer->complete()), "complete");
}

TEST_F(FlightTest, ARouterSaysThatItIsStillDiallingAShard) {
  in_router_ = true;
  undialled_ = {0};
  Begin(LookupPath::kDirect);
  for (const bool is_dialling : {true, false}) {
    if (!is_dialling) Disconnect(0);
    const Asked& asked = Relay100Ids({.deadline = 3s});
    Go();
    HearOnlyFromNodesFor(1500ms);
    ASSERT_EQ(asked.code(), Code::kUnavailable);
    EXPECT_EQ(asked.answer->status().reason(), is_dialling ? kShardIsBeingDialled : Reason::kNone);
  }
}

TEST_F(FlightTest, ItsClientThenKeepsAskingUntilTheDeadline) {
  Begin(LookupPath::kRouters);
  for (const Reason reason : {Reason::kNone, kShardIsBeingDialled}) {
    ConnectAll();
    const Asked& asked = Ask("wide", 100, {.deadline = 3s});
    Go();
    for (int i = 0; i < 29; ++i, Wait(100ms)) {
      AnswerProbes();
      for (const Sent& sent : std::exchange(sent_, {}))
        Reply(sent, Status(Code::kUnavailable, "replicas of shard 0", reason));
    }
    AnswerAll();
    EXPECT_EQ(asked.code(), reason == Reason::kNone ? Code::kUnavailable : Code::kOk);
  }
}

}  // namespace
}  // namespace sheaf
