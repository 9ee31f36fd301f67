// Calls that routers cannot answer.
#include "flight/scripted_flights.h"

namespace sheaf {
namespace {

using ::testing::SizeIs;

class ThreeRoutersTest : public FlightTest {
 protected:
  static constexpr size_t kIds = 10;

  ThreeRoutersTest() {
    Begin(LookupPath::kRouters);
    ShowRouters(3);
  }

  const Asked& AskForAnyPart() {
    const Asked& asked = Ask("wide", kIds, {.deadline = 3s, .allow_partial = true});
    Go();
    return asked;
  }
  void AnswerNext(size_t lacking) { Answer(std::exchange(sent_, {}).at(0), lacking); }
  static std::optional<size_t> LackedBy(const Asked& asked) {
    if (asked.code() != Code::kOk) return std::nullopt;
    std::vector<std::byte> rows(asked.answer->row_bytes());
    std::vector<RowStatus> statuses(asked.ids.size());
    EXPECT_TRUE(asked.answer->CopyTo(rows, statuses).ok());
    return std::ranges::count(statuses, RowStatus::kUnavailable);
  }
};

TEST_F(ThreeRoutersTest, AnotherRouterIsAskedForWhatOneLacks) {
  const Asked& asked = AskForAnyPart();
  AnswerNext(3);
  AnswerAll();
  ASSERT_EQ(LackedBy(asked), 0);
  EXPECT_TRUE(asked.answer->complete());
}

TEST_F(ThreeRoutersTest, TheTimingNamesThePeerThatWasHedgedAgainstAndOnlyIfAskedFor) {
  const Asked& timed = Ask("wide", kIds, {.deadline = 3s, .timing = true});
  const Asked& plain = Ask("wide", kIds, {.deadline = 3s});
  const Time called = std::exchange(now_, now_ + 3ms);
  Go();
  while (sent_.size() < 2) Wait(1ms);
  Answer(Sent(sent_[1]));
  ASSERT_EQ(timed.code(), Code::kOk);
  const LookupTiming& timing = *timed.answer->timing();
  EXPECT_EQ(timing.total, now_ - called);
  EXPECT_EQ(timing.queued, 3ms);
  EXPECT_EQ(timing.hedges, 1);
  EXPECT_EQ(timing.slowest_peer, NameOf(sent_[0].peer));
  EXPECT_EQ(plain.answer->timing(), nullptr);
}

TEST_F(ThreeRoutersTest, SoDoesThatOfACachedLookup) {
  CacheIdZero();
  const Asked& timed = Ask("wide", 1, {.deadline = 3s, .timing = true});
  Go();
  while (sent_.size() < 2) Wait(1ms);
  Answer(Sent(sent_[1]));
  ASSERT_EQ(timed.code(), Code::kOk);
  EXPECT_EQ(timed.answer->timing()->hedges, 1);
  EXPECT_EQ(counters_.hedges.value(), 1);
  EXPECT_EQ(timed.answer->timing()->slowest_peer, NameOf(sent_[0].peer));
}

TEST_F(ThreeRoutersTest, TheTimingsTotalCoversItsWaitsThoughTheTurnBeganEarlier) {
  const Asked& timed = Ask("wide", kIds, {.deadline = 3s, .timing = true});
  now_ += 3ms;
  Go();
  now_ -= 1ms;
  AnswerAll();
  ASSERT_EQ(timed.code(), Code::kOk);
  EXPECT_EQ(timed.answer->timing()->queued, 3ms);
  EXPECT_EQ(timed.answer->timing()->total, 3ms);
}

TEST_F(ThreeRoutersTest, APartDoesNotEndTheWaitForAHedge) {
  const Asked& asked = AskForAnyPart();
  Wait(100ms);
  ASSERT_THAT(sent_, SizeIs(3));
  const std::vector<Sent> sent = std::exchange(sent_, {});
  Answer(sent[0], 3);
  Wait(100ms);
  Answer(sent[1]);
  EXPECT_EQ(LackedBy(asked), 0);
}

TEST_F(ThreeRoutersTest, AfterAPartTheThirdIsAskedThoughTheSecondStillHoldsItsCall) {
  AskForAnyPart();
  while (sent_.size() < 2) Wait(1ms);
  Answer(Sent(sent_[0]), 3);
  EXPECT_THAT(sent_, SizeIs(3));
}

TEST_F(ThreeRoutersTest, TheWholeReplyCountsThoughTheFlightHasAnsweredAnotherLookupMeanwhile) {
  const Asked& empty = Ask("wide", 0, {.deadline = 3s, .allow_partial = true});
  const Asked& asked = AskForAnyPart();
  AnswerNext(3);
  Wait(10ms);
  ASSERT_EQ(empty.code(), Code::kOk);
  AnswerAll();
  EXPECT_EQ(LackedBy(asked), 0);
}

TEST_F(ThreeRoutersTest, IfAllLackRowsTheLargestPartIsGivenAtOnceAndForAWhileOneRouterIsBelieved) {
  const Asked& first = AskForAnyPart();
  for (const size_t lacking : {5, 2, 9}) AnswerNext(lacking);
  EXPECT_EQ(LackedBy(first), 2);

  const Asked& second = AskForAnyPart();
  AnswerNext(5);
  EXPECT_EQ(LackedBy(second), 5);

  Wait(tuning::kSilence);
  const Asked& third = AskForAnyPart();
  AnswerNext(5);
  AnswerAll();
  EXPECT_EQ(LackedBy(third), 0);
}

TEST_F(ThreeRoutersTest, ThePartsThatAHastyLookupGotAreNotHeldAgainstAPatientOne) {
  Ask("wide", kIds, {.deadline = 10ms, .allow_partial = true});
  Go();
  for (int router = 0; router < 3; ++router) AnswerNext(5);

  const Asked& patient = AskForAnyPart();
  AnswerNext(5);
  AnswerAll();
  EXPECT_EQ(LackedBy(patient), 0);
}

TEST_F(ThreeRoutersTest, APartOutlivesOtherRoutersThatRefuseOrHangUp) {
  const Asked& asked = AskForAnyPart();
  AnswerNext(3);
  Reply(std::exchange(sent_, {}).at(0), Error(Code::kOverloaded, "full"));
  Disconnect(sent_.at(0).peer);
  Wait(1ms);
  EXPECT_EQ(LackedBy(asked), 3);
}

TEST_F(ThreeRoutersTest, APartWaitsForOtherRoutersOnlyForHalfOfTheTime) {
  const Asked& patient = AskForAnyPart();
  AnswerNext(3);
  const Asked& hasty = Ask("wide", kIds, {.deadline = 100ms, .allow_partial = true});
  Go();
  Answer(Sent(sent_.back()), 4);
  Wait(50ms);
  EXPECT_EQ(LackedBy(hasty), 4);
  Wait(1449ms);
  EXPECT_EQ(patient.code(), std::nullopt);
  Wait(1ms);
  EXPECT_EQ(LackedBy(patient), 3);
}

class UndialledReplicaTest : public FlightTest {
 protected:
  static constexpr PeerId kUndialled = 1;

  // The one replica that it has dialled lacks the version, and the router cannot reach the other.
  const Asked& AskAndGetAPart() {
    holders_ = {{0, kUndialled}};
    undialled_ = {kUndialled};
    Begin(LookupPath::kAuto, {.shards = 1});
    const Asked& asked = Ask("wide", 100, {.deadline = 3s, .allow_partial = true});
    Go();
    Reply(std::exchange(sent_, {}).at(0), Error(Code::kVersionUnavailable, "not held"));
    const Sent routed = std::exchange(sent_, {}).at(0);
    EXPECT_EQ(routed.peer, kRouter);
    Answer(routed, 100);
    Wait(100ms);
    EXPECT_EQ(asked.code(), std::nullopt);
    return asked;
  }
};

TEST_F(UndialledReplicaTest, ARoutersPartDoesNotEndTheWaitForIt) {
  const Asked& asked = AskAndGetAPart();
  Connect(kUndialled);
  AnswerAll();
  ASSERT_EQ(asked.code(), Code::kOk);
  EXPECT_TRUE(asked.answer->complete());
}

TEST_F(UndialledReplicaTest, ThePartIsGivenOnceTheDialHasFailed) {
  const Asked& asked = AskAndGetAPart();
  Disconnect(kUndialled);
  Wait(20ms);
  ASSERT_EQ(asked.code(), Code::kOk);
  EXPECT_FALSE(asked.answer->complete());
}

TEST_F(FlightTest, APartDoesNotEndTheWaitForTheFirstConnectionToAnotherRouter) {
  undialled_ = {kRouter + 1};
  Begin(LookupPath::kRouters);
  ShowRouters(2);
  const Asked& asked = Ask("wide", 2, {.deadline = 3s, .allow_partial = true});
  Go();
  Answer(std::exchange(sent_, {}).at(0), 1);
  Wait(100ms);
  Connect(kRouter + 1);
  AnswerAll();
  ASSERT_EQ(asked.code(), Code::kOk);
  EXPECT_TRUE(asked.answer->complete());
}

TEST_F(FlightTest, ALookupThatOnlyWaitsForAStalledRouterTimesOutThoughItsShardsAreYetToBeDialled) {
  for (PeerId node = 0; node < kRouter; ++node) undialled_.insert(node);
  Begin(LookupPath::kAuto);
  for (int lookup = 0; lookup < 3; ++lookup) {
    const Asked& asked = Ask("wide", 2, {.deadline = 12ms});
    Go();
    Wait(12ms);
    ASSERT_EQ(asked.code(), Code::kDeadlineExceeded) << asked.answer->status().message();
    EXPECT_EQ(asked.answer->status().message().ends_with("not connected yet"), lookup > 0);
  }
}

TEST_F(FlightTest, SoDoesOneWhoseRouterHasWaitedForASilentShard) {
  for (PeerId node = 0; node < kRouter; ++node) undialled_.insert(node);
  Begin(LookupPath::kAuto);
  const Asked& asked = Ask("wide", 2, {.deadline = 300ms});
  Go();
  Wait(262ms);
  Reply(sent_.at(0), Status(Code::kDeadlineExceeded, "no reply", kShardIsSilent));
  Wait(38ms);
  ASSERT_EQ(asked.code(), Code::kDeadlineExceeded) << asked.answer->status().message();
  EXPECT_THAT(asked.answer->status().message(), testing::EndsWith("not connected yet"));
}

// A lookup of two IDs is too small to pay for direct calls.
class HalfBlindRoutersTest : public FlightTest, public testing::WithParamInterface<bool> {
 protected:
  explicit HalfBlindRoutersTest(std::set<PeerId> undialled = {}) {
    undialled_ = std::move(undialled);
    Begin(LookupPath::kAuto);
    ShowRouters(2);
  }

  const Asked& AskAndBeLetDownBy(int routers) {
    const Asked& asked = Ask("wide", 2, {.deadline = 3s, .allow_partial = GetParam()});
    Go();
    for (int i = 0; i < routers; ++i) {
      const Sent sent = std::exchange(sent_, {}).at(0);
      EXPECT_GE(sent.peer, kRouter);
      GetParam() ? Answer(sent, 1) : Reply(sent, Error(Code::kUnavailable, "replicas of shard 3"));
    }
    Wait(5ms);
    return asked;
  }
  bool CallsOnlyNodes() const {
    return !sent_.empty() && std::ranges::all_of(sent_, [](const Sent& sent) { return sent.peer < kRouter; });
  }
};

TEST_P(HalfBlindRoutersTest, TheReaderCallsTheNodesItself) {
  const Asked& asked = AskAndBeLetDownBy(2);
  ASSERT_TRUE(CallsOnlyNodes());
  AnswerAll();
  ASSERT_EQ(asked.code(), Code::kOk);
  EXPECT_TRUE(asked.answer->complete());
}

TEST_P(HalfBlindRoutersTest, ItGoesToThemAlsoIfTheySayThatTheyAreCutOff) {
  for (const PeerId router : {kRouter, kRouter + 1}) Disconnect(router);
  Ask("wide", 100, {.deadline = 3s});
  Go();
  AnswerAllInDoubt();
  for (const PeerId router : {kRouter, kRouter + 1}) Connect(router);
  const Asked& asked = AskAndBeLetDownBy(2);
  ASSERT_TRUE(CallsOnlyNodes());
  AnswerAllInDoubt();
  ASSERT_EQ(asked.code(), Code::kOk);
  EXPECT_TRUE(asked.answer->complete());
}

TEST_P(HalfBlindRoutersTest, OneOfThemIsNoReasonToLeave) {
  const Asked& asked = AskAndBeLetDownBy(1);
  AnswerAll();
  ASSERT_EQ(asked.code(), Code::kOk);
  Ask("wide", 2, {.deadline = 3s});
  Go();
  EXPECT_FALSE(CallsOnlyNodes());
}

TEST_P(HalfBlindRoutersTest, ItDoesNotWaitForAShardThatIsLongOutOfItsReachToo) {
  Disconnect(Placement({.shards = kShards}, {.name = "wide"}).ShardOf(0, 0));
  Wait(2s);
  const Asked& asked = AskAndBeLetDownBy(2);
  AnswerAll();
  EXPECT_EQ(asked.code(), GetParam() ? std::optional(Code::kOk) : std::nullopt);
}

TEST_P(HalfBlindRoutersTest, ForOneThatItHasOnlyJustLostItWaitsNoLongerThanADirectLookupWould) {
  Disconnect(Placement({.shards = kShards}, {.name = "wide"}).ShardOf(0, 0));
  const Asked& asked = AskAndBeLetDownBy(2);
  HearOnlyFromNodesFor(1495ms);
  EXPECT_EQ(asked.code(), GetParam() ? std::optional(Code::kOk) : std::nullopt);
}

class UndialledShardsTest : public HalfBlindRoutersTest {
 protected:
  UndialledShardsTest() : HalfBlindRoutersTest({0, 1, 2, 3}) {}
};
INSTANTIATE_TEST_SUITE_P(AllowPartial, UndialledShardsTest, testing::Bool());

TEST_P(UndialledShardsTest, ALookupWaitsForTheFirstConnectionToTheShard) {
  const Asked& asked = AskAndBeLetDownBy(2);
  EXPECT_EQ(asked.code(), std::nullopt);
  for (const PeerId node : std::set(opening_)) Connect(node);
  ASSERT_TRUE(CallsOnlyNodes());
  AnswerAll();
  ASSERT_EQ(asked.code(), Code::kOk);
  EXPECT_TRUE(asked.answer->complete());
}

TEST_P(UndialledShardsTest, TheWaitForAConnectionEndsBeforeTheDeadline) {
  const Asked& asked = AskAndBeLetDownBy(2);
  Wait(2950ms);
  EXPECT_EQ(asked.code(), GetParam() ? std::optional(Code::kOk) : std::nullopt);
}

TEST_F(FlightTest, TheNodesAreTriedBeforeARouterGivesUpOnASilentShard) {
  Begin(LookupPath::kAuto);
  const Asked& asked = Ask("wide", 2, {.deadline = 10s, .allow_partial = true});
  Go();
  const Sent held = std::exchange(sent_, {}).at(0);
  for (int step = 0; step < 150; ++step) {
    HearOnlyFromNodesFor(10ms);
    AnswerProbes();
  }
  Answer(held, 1);
  ASSERT_EQ(asked.code(), Code::kOk);
  EXPECT_TRUE(asked.answer->complete());
}

TEST_P(HalfBlindRoutersTest, TheNodesGetTheTimeThatIsLeftWhenTheRoutersHaveWaitedInVain) {
  const Asked& asked = Ask("wide", 2, {.deadline = 3s, .allow_partial = GetParam()});
  Go();
  while (!sent_.empty() && sent_.front().peer >= kRouter)
    Reply(std::exchange(sent_, {}).at(0),
          Status(Code::kDeadlineExceeded, "replicas of shard 3", kShardIsSilent));
  ASSERT_TRUE(CallsOnlyNodes());
  AnswerAll();
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_P(HalfBlindRoutersTest, ALookupTooShortToHearFromEveryRouterStillShowsTheNextTheWay) {
  Ask("wide", 2, {.deadline = 50ms, .allow_partial = GetParam()});
  Go();
  Reply(std::exchange(sent_, {}).at(0), Error(Code::kUnavailable, "replicas of shard 3"));
  Wait(50ms);
  sent_.clear();
  const Asked& next = Ask("wide", 2, {.deadline = 50ms});
  Go();
  HearOnlyFromNodesFor(45ms);
  EXPECT_EQ(next.code(), Code::kOk);
}

TEST_P(HalfBlindRoutersTest, NoLookupIsLostOrWaitsLongWhenTheRoutersAreTriedAgain) {
  AskAndBeLetDownBy(2);
  AnswerAll();
  for (const auto deadline : {12ms, 100ms, 3000ms}) {
    Wait(20s);
    const Asked& asked = Ask("wide", 2, {.deadline = deadline, .allow_partial = GetParam()});
    Go();
    ASSERT_FALSE(CallsOnlyNodes());
    HearOnlyFromNodesFor(std::min<Duration>(deadline * 3 / 5, tuning::kSilence + 2ms));
    ASSERT_EQ(asked.code(), Code::kOk);
    EXPECT_TRUE(asked.answer->complete());
  }
}

TEST_P(HalfBlindRoutersTest, NorIfTheySaidSoOnlyOnceTheLookupWasOver) {
  Ask("wide", 2, {.deadline = 100ms});
  Go();
  Wait(100ms);
  for (const Sent& sent : std::exchange(sent_, {}))
    Reply(sent, Status(Code::kDeadlineExceeded, "replicas of shard 3", kShardIsSilent));
  AnswerProbes();
  Wait(40s);
  const Asked& asked = Ask("wide", 2, {.deadline = 100ms, .allow_partial = GetParam()});
  Go();
  HearOnlyFromNodesFor(60ms);
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_P(HalfBlindRoutersTest, OnceTheyHaveAnsweredEnoughASlowLookupIsNoReasonToLeaveAgain) {
  AskAndBeLetDownBy(2);
  AnswerAll();
  Wait(20s);
  for (int i = 0; i < 16; ++i) {
    Ask("wide", 2, {.deadline = 100ms});
    Go();
    AnswerAll();
  }
  const Asked& asked = Ask("wide", 2, {.deadline = 100ms});
  Go();
  HearOnlyFromNodesFor(90ms);
  EXPECT_EQ(asked.code(), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(AllowPartial, HalfBlindRoutersTest, testing::Bool());

// The router says that it is healthy, but has not heard of the version or its model.
class RouterBehindTest : public FlightTest {
 protected:
  explicit RouterBehindTest(std::set<PeerId> undialled = {}) {
    undialled_ = std::move(undialled);
    Begin(LookupPath::kAuto);
  }

  std::optional<Code> AskWhileItRefuses(Duration deadline, size_t ids = 2) {
    const Asked& asked =
        Ask("wide", ids, {.deadline = std::chrono::ceil<std::chrono::microseconds>(deadline)});
    for (Go(); !asked.answer; Wait(1ms)) {
      for (const Sent& sent : std::exchange(sent_, {}))
        sent.peer == kRouter ? Reply(sent, Error(Code::kVersionUnavailable, "not published")) : Answer(sent);
    }
    return asked.code();
  }
  bool NextLookupIsRouted() {
    Ask("wide", 2, {.deadline = 1s});
    Go();
    const bool is_routed = sent_.at(0).peer == kRouter;
    AnswerAll();
    return is_routed;
  }
};

TEST_F(RouterBehindTest, APatientLookupGoesToTheNodesAndTheNextIsInTimeThoughTheRouterHoldsIt) {
  EXPECT_EQ(AskWhileItRefuses(3s), Code::kOk);
  const Asked& next = Ask("wide", 2, {.deadline = 12ms});
  Go();
  HearOnlyFromNodesFor(8ms);
  EXPECT_EQ(next.code(), Code::kOk);
}

TEST_F(RouterBehindTest, TheTimeForWhichItHeldTheCallCounts) {
  const Asked& asked = Ask("wide", 2, {.deadline = 1s});
  Go();
  Wait(200ms);
  for (int i = 0; i < 27; ++i) {
    AnswerProbes();
    Wait(25ms);
  }
  ASSERT_THAT(sent_, SizeIs(1));
  Reply(std::exchange(sent_, {}).at(0), Error(Code::kVersionUnavailable, "not published"));
  AnswerAll();
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_F(RouterBehindTest, RefusalsOfShortLookupsAddUp) {
  for (const Time until = now_ + 1s; now_ < until;) AskWhileItRefuses(100ms);
  EXPECT_EQ(AskWhileItRefuses(100ms), Code::kOk);
}

class RouterBehindUndialledTest : public RouterBehindTest {
 protected:
  RouterBehindUndialledTest() : RouterBehindTest({0, 1, 2, 3}) {}
};

TEST_F(RouterBehindUndialledTest, CachedLookupsGetConnectionsToNodesThatCanVouchForThem) {
  CacheIdZero();
  for (const Time until = now_ + 1s; now_ < until;) AskWhileItRefuses(100ms, 1);
  EXPECT_THAT(opening_, SizeIs(kShards));
}

TEST_F(RouterBehindTest, EvenAShortLookupsRefusalMakesTheClientAskWhetherItIsBehindItself) {
  AskWhileItRefuses(12ms);
  EXPECT_GT(views_asked_, 0);
}

TEST_F(RouterBehindUndialledTest, MomentsOfLagAreNoReasonToDialTheNodes) {
  uint32_t lookups = 0;
  for (int moment = 0; moment < 3; ++moment) {
    for (const Time until = now_ + 500ms; now_ < until;) {
      AskWhileItRefuses(100ms);
      EXPECT_THAT(opening_, SizeIs(testing::Le(++lookups / tuning::kFlightsPerStandby)))
          << "as any lookups earn";
    }
    EXPECT_TRUE(NextLookupIsRouted());
    ++lookups;
    Wait(1s);
  }
}

}  // namespace
}  // namespace sheaf
