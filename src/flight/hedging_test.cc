// When a call is made twice, and how many are.
#include "flight/three_servers.h"

namespace sheaf {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::Ge;
using ::testing::Le;
using ::testing::SizeIs;

class HedgingTest : public ThreeServersTest {};

// When

TEST_F(HedgingTest, APromptReplyNeedsNoHedge) {
  const Asked& asked = Start();
  Wait(1ms);
  AnswerCall(0);
  Wait(1s);
  EXPECT_EQ(asked.code(), Code::kOk);
  EXPECT_THAT(Destinations(), ElementsAre(0));
}

TEST_F(HedgingTest, TriesAllThreeWithinTheDeadlineAndIgnoresTheLosers) {
  const Asked& asked = Start();
  Wait(8ms);
  ASSERT_THAT(Destinations(), ElementsAre(0, 1, 2));
  for (const int call : {2, 0, 1}) AnswerCall(call);
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_F(HedgingTest, AHedgeTellsItsServerOnlyOfTheTimeThatIsLeft) {
  Start();
  Wait(3100us);
  ASSERT_THAT(sent_, SizeIs(2));
  EXPECT_EQ(HeaderOf(sent_[0]).remaining_us * 1us, 12ms);
  EXPECT_EQ(HeaderOf(sent_[1]).remaining_us, (12ms - (sent_[1].at - sent_[0].at)) / 1us);
}

TEST_F(HedgingTest, SilenceEndsAtTheDeadline) {
  const Asked& asked = Start();
  Wait(12ms - 1ns);
  EXPECT_EQ(asked.code(), std::nullopt);
  Wait(1ns);
  EXPECT_EQ(asked.code(), Code::kDeadlineExceeded);
}

TEST_F(HedgingTest, ANewReaderSoonLearnsThatItsNetworkIsSlow) {
  for (int i = 0; i < 100; ++i, AnswerProbes()) Served(15ms, 100ms);
  EXPECT_LT(hedges(), 15);
}

// Most take 1 ms, and one in twenty is six times as large and as slow.
TEST_F(HedgingTest, ACallIsLateOnlyForItsSize) {
  for (int i = 1; i <= 2000; ++i, AnswerProbes(), Wait(5ms)) {
    const int size = i % 20 == 0 ? 6 : 1;
    const int server = Served(size * 1ms, 12ms, size_t{20} * size);
    ASSERT_TRUE(i < 1000 || server == 0) << i;
  }
  Start(12ms, 20);
  Wait(3ms);
  EXPECT_THAT(Destinations(), ElementsAre(0, 1));
}

TEST_F(HedgingTest, TinyCallsDoNotPutOffTheHedgeOfALargeOne) {
  for (int i = 0; i < 1000; ++i) i % 2 == 0 ? Served(100us, 12ms, 1) : Served(400us, 12ms, 4);
  Start(100ms, 1000);
  Wait(60ms);
  EXPECT_THAT(sent_, SizeIs(Ge(2)));
}

TEST_F(HedgingTest, RepliesThatLayUnreadPutNoHedgeOff) {
  lay_unread_ = 4ms;
  for (int i = 0; i < 1000; ++i, AnswerProbes()) Served(5ms);
  Start();
  Wait(3ms);
  EXPECT_THAT(sent_, SizeIs(2));
}

// Each of four shards has two replicas.
class SiblingsTest : public FlightTest {
 protected:
  SiblingsTest() {
    holders_ = {{0, 1}, {1, 2}, {2, 3}, {3, 0}};
    Begin(LookupPath::kDirect);
  }
};

// The thread sleeps until the straggler's reply or its own timer, with the other replies unread.
TEST_F(SiblingsTest, OnASlowNetworkTheThreadWakesWhileAHedgeCanStillBeAnswered) {
  for (int i = 0; i < 300; ++i, AnswerAll()) {
    Ask("wide", 20, {.deadline = 12ms});
    Go();
    Wait(i % 2 == 0 ? 2ms : 3500us);
  }
  Ask("wide", 20, {.deadline = 12ms});
  Go();
  EXPECT_LE(dispatcher().next_tick(), now_ + 8ms);
}

TEST_F(SiblingsTest, AStragglerIsHedgedBeforeCallsThatAreAllLate) {
  for (int i = 0; i < 2; ++i, Go()) Ask("wide", 20, {.deadline = 12ms});
  ASSERT_THAT(sent_, SizeIs(8));
  Wait(1ms);
  for (const int call : {4, 5, 6}) Answer(Sent(sent_[call]));
  Wait(3ms);
  EXPECT_EQ(counters_.hedges.value(), 1);
  Wait(2100us);
  EXPECT_GE(counters_.hedges.value(), 5);
}

// How many

TEST_F(HedgingTest, HedgesStayWithinBudgetWhenEveryServerIsSlow) {
  for (int i = 0; i < 20'000; ++i, AnswerProbes()) Served(60ms, 100ms);
  EXPECT_THAT(hedges(), AllOf(Ge(1), Le(200 + (20'000 * 3 / 100))));
}

TEST_F(HedgingTest, AHedgeThatWonIsNotGivenBack) {
  for (int i = 0; i < 1000; ++i, AnswerProbes(), Wait(50ms)) {
    Start(100ms);
    Wait(60ms);
    if (!sent_.empty()) AnswerCall(sent_.size() - 1);
    for (const Sent& loser : std::exchange(sent_, {})) Reply(loser, Error(Code::kDeadlineExceeded, "late"));
  }
  EXPECT_LE(hedges(), 64 + 30);
}

// Until its first reply, such a server looks like one that is paused, and calls must leave that.
TEST_F(HedgingTest, ServersThatAnswerEverythingFarTooLateAreLeftForFreeOnlyAtFirst) {
  constexpr int kSavings = 5 + 64;
  for (const Duration lag : {300ms, 700ms}) {
    const auto hedges_in = [&](Duration time) {
      const uint64_t before = hedges();
      for (const Time until = now_ + time; now_ < until; Wait(10ms)) {
        Start(3s);
        AnswerOlderThan(lag);
      }
      return hedges() - before;
    };
    hedges_in(2 * lag);
    EXPECT_LE(hedges_in(30s), (3000 * 3 / 100) + kSavings) << lag / 1ms;
  }
}

TEST_F(HedgingTest, WithNoBudgetLeftACallStillLeavesASilentServer) {
  UseUpTheBudget();
  Start(3s);
  Wait(100ms);
  EXPECT_THAT(sent_, SizeIs(1));
  Wait(200ms);
  EXPECT_THAT(sent_, SizeIs(2));
}

TEST_F(HedgingTest, WithNoBudgetLeftACallLeavesAServerThatAnswersOnlyProbes) {
  UseUpTheBudget();
  const Asked& asked = Start(3s);
  WaitAnsweringProbes(100ms);
  EXPECT_THAT(sent_, SizeIs(1));
  WaitAnsweringProbes(200ms);
  ASSERT_THAT(sent_, SizeIs(2));
  AnswerCall(1);
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_F(HedgingTest, WithNoBudgetLeftACallStaysWhenEveryServerIsFarBehind) {
  for (int i = 0; i < 210; ++i) Start(3s);
  Wait(700ms);
  AnswerAll();
  AnswerProbes();
  Start(3s);
  Wait(500ms);
  EXPECT_THAT(sent_, SizeIs(1));
}

TEST_F(HedgingTest, WithNoBudgetLeftACallFindsTheOnlyServerThatIsNotSilent) {
  UseUpTheBudget(/*forgiven=*/1);
  Start(3s);
  ASSERT_THAT(Destinations(), ElementsAre(0));
  WaitAnsweringProbes(400ms, {2});
  EXPECT_THAT(Destinations(), ElementsAre(0, 2));
}

TEST_F(HedgingTest, WithNoBudgetLeftACallPassesASilentServerAndOneThatRefuses) {
  UseUpTheBudget();
  Start(3s);
  for (int ms = 0; ms < 400; ++ms, WaitAnsweringProbes(1ms, {1})) {
    if (Rank(sent_.back().peer) == 1) RefuseCall(sent_.size() - 1, Code::kVersionUnavailable);
  }
  EXPECT_THAT(Destinations(), ElementsAre(0, 1, 2));
}

TEST_F(HedgingTest, WithNoBudgetLeftACallStaysInTheQueueOfAServerThatSaysItIsOverloaded) {
  UseUpTheBudget();
  Start(3s);
  health_ = Health::kOverloaded;
  WaitAnsweringProbes(2900ms);
  EXPECT_THAT(Destinations(), ElementsAre(0));
}

TEST_F(FlightTest, CallsToNodesEarnNoHedgesToRouters) {
  Begin(LookupPath::kAuto, kTwoLanesAndTwoWide);
  ShowRouters(3);
  for (int lookup = 0; lookup < 100; ++lookup, AnswerProbes()) {
    for (int call = 0; call < 30; ++call, AnswerAll()) {
      Ask("laned", 1, {.deadline = 12ms});
      Go();
      ASSERT_LT(sent_.at(0).peer, kRouter);
    }
    Ask("wide", 2, {.deadline = 12ms});
    Go();
    ASSERT_GE(sent_.at(0).peer, kRouter);
    router_called_ = 11ms;
    Wait(router_called_);
    AnswerAll();
  }
  EXPECT_LE(counters_.hedges.value(), 6 + 3);
}

// A client's budget for hedges among routers.
class SavingsTest : public ThreeServersTest {
 protected:
  SavingsTest() : ThreeServersTest(LookupPath::kRouters) {}

  uint64_t HedgesOf(int calls, Duration latency, Duration pause) {
    const uint64_t before = hedges();
    for (int i = 0; i < calls; ++i, AnswerProbes(), Wait(pause)) Served(latency, 1s);
    return hedges() - before;
  }

  // A minute of lookups, while router 0 answers probes, and gives calls only `refusal`, if anything, at the
  // end.
  ptrdiff_t FailuresWithABrokenRouter(Duration gap, std::optional<Code> refusal) {
    std::vector<const Asked*> lookups;
    for (Duration time = 0ms; time < 62s; time += 1ms) {
      if (time < 60s && time % gap == 0ms) lookups.push_back(&Start(1s));
      Wait(1ms);
      AnswerProbes();
      for (const Sent& call : std::exchange(sent_, {})) {
        if (Rank(call.peer) != 0) {
          Answer(call);
        } else if (refusal) {
          now_ < call.at + 875ms ? sent_.push_back(call) : Reply(call, Error(*refusal, "no"));
        }
      }
    }
    return std::ranges::count_if(lookups, [](const Asked* asked) { return asked->code() != Code::kOk; });
  }
};

TEST_F(SavingsTest, AQuietClientSavesOnlyAFewHedges) {
  ASSERT_EQ(HedgesOf(5000, 1ms, 500ms), 0);
  EXPECT_THAT(HedgesOf(30, 100ms, 400ms), AllOf(Ge(4), Le(6)));
}

TEST_F(SavingsTest, AfterSlownessHasSpentTheBudgetABrokenRouterStillCostsNoCall) {
  for (const std::optional<Code> refusal : {std::optional(Code::kDeadlineExceeded), std::optional<Code>()}) {
    HedgesOf(1000, 1ms, 500ms);
    HedgesOf(10, 100ms, 400ms);
    ASSERT_EQ(HedgesOf(1, 200ms, 300ms), 0);
    EXPECT_EQ(FailuresWithABrokenRouter(500ms, refusal), 0);
  }
}

TEST_F(SavingsTest, AQuietClientLosesNoCallToARouterThatIsCutOffFromTheShards) {
  for (const Duration gap : {1000ms, 500ms, 100ms})
    EXPECT_EQ(FailuresWithABrokenRouter(gap, Code::kDeadlineExceeded), 0);
}

TEST_F(SavingsTest, AQuietClientLosesNoCallToARouterThatAnswersOnlyProbes) {
  for (const Duration gap : {1000ms, 500ms, 100ms})
    EXPECT_EQ(FailuresWithABrokenRouter(gap, std::nullopt), 0);
}

TEST_F(SavingsTest, AQuietClientLosesNoCallToARouterThatRefusesLateForOverload) {
  EXPECT_EQ(FailuresWithABrokenRouter(1s, Code::kOverloaded), 0);
  EXPECT_LE(hedges(), 10);
}

TEST_F(SavingsTest, AQuietClientDoesNotUseUpItsHedgesOnPausesThatTheyGetItPast) {
  for (int i = 0; i < 20; ++i, Wait(500ms)) {
    Start(100ms);
    for (int step = 0; step < 500 && sent_.size() == 1; ++step, Wait(100us)) AnswerProbes();
    ASSERT_THAT(sent_, SizeIs(2)) << i;
    AnswerCall(1);
    AnswerAll();
    AnswerProbes();
  }
}

TEST_F(SavingsTest, ARouterThatLackedRowsIsCalledBeforeOneThatHasStalled) {
  Start();
  for (int router = 0; router < 2; ++router) RefuseCall(router, Code::kUnavailable);
  ASSERT_THAT(Destinations(), ElementsAre(0, 1, 2));
  Wait(50ms);
  sent_.clear();
  Start();
  EXPECT_THAT(Destinations(), ElementsAre(0));
}

TEST_F(SavingsTest, RoutersThatAreAllSlowAreNotLeftForFree) { EXPECT_LE(HedgesOf(30, 900ms, 0ms), 9); }

TEST_F(SavingsTest, EvenANewClientCanHedgeAllOfABurst) {
  for (int i = 0; i < 50; ++i) Ask("wide", 1, {.deadline = 12ms});
  Go();
  Wait(4ms);
  ASSERT_THAT(Destinations(), ElementsAre(0, 1));
  EXPECT_EQ(HeaderOf(sent_[1]).id_count, HeaderOf(sent_[0]).id_count);
}

TEST_F(SavingsTest, AClientThatSpentAllWhenBusyCanSoonHedgeWhenQuiet) {
  UseUpTheBudget();
  ASSERT_EQ(HedgesOf(1, 200ms, 0ms), 0);
  HedgesOf(40, 1ms, 500ms);
  EXPECT_EQ(HedgesOf(1, 200ms, 0ms), 1);
}

}  // namespace
}  // namespace sheaf
