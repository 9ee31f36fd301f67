#include "calls/hedged_caller.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <list>
#include <map>
#include <optional>

#include "calls/call_explainer.h"

namespace sheaf {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::Ge;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Le;

struct TestCall final : HedgedCaller::Call {
  Status Accept(Frame /*reply*/, PeerId /*peer*/) override { return {}; }
  void OnEnd(const Status& status) override {
    EXPECT_FALSE(outcome.has_value());
    outcome = status.code();
  }

  std::optional<Code> outcome;
};

// Three connected peers, preferred in the order 0, 1, 2, and a clock that moves only when told.
class HedgedCallerTest : public testing::Test, public HedgedCaller::Transport {
 protected:
  struct Sent {
    PeerId peer;
    uint64_t attempt;
    bool probe;
    Time at;
  };

  explicit HedgedCallerTest(bool defences = true) : caller_(*this, defences, counters_) {
    for (const PeerId peer : peers_) caller_.OnConnected(peer, PeerKind::kNode, now_);
  }

  void Send(PeerId peer, uint64_t attempt, const Payload& payload) override {
    sent_.push_back({peer, attempt, payload.bytes.empty(), now_});
    if (!payload.bytes.empty())
      times_given_.push_back(Load<ShardCallHeader>(payload.bytes.data()).remaining_us);
  }
  void Reconnect(PeerId peer) override { reconnected_.push_back(peer); }
  void Hurry(PeerId peer) override { hurried_.push_back(peer); }
  bool LosesPackets(PeerId /*peer*/) const override { return loses_packets_; }
  bool HasReceivedAll(PeerId /*peer*/) const override { return acknowledges_; }
  Status FailureOf(PeerId peer) const override {
    return {Code::kUnavailable, peer == 0 ? "TLS: certificate verify failed" : "Connection refused"};
  }

  TestCall& Start(Duration deadline = 12ms, HedgedCaller::Siblings* siblings = nullptr) {
    TestCall& call = calls_.emplace_back();
    call.candidates = peers_;
    call.last_resorts = last_resorts_;
    call.siblings = siblings;
    call.awaits_first_dials = true;
    const ShardCallHeader header{.remaining_us = static_cast<uint32_t>(deadline / 1us)};
    call.payload = Bytes::Copy(std::as_bytes(std::span(&header, 1)));
    call.reply_bytes = reply_bytes_;
    call.wanted_by = call.deadline = now_ + deadline;
    caller_.Start(call, now_);
    return call;
  }
  void Wait(Duration time) {
    const Time until = now_ + time;
    while (caller_.next_tick() <= until) caller_.Tick(now_ = std::max(now_, caller_.next_tick()));
    now_ = until;
  }
  void Reply(Sent to, Code code = Code::kOk, Health health = Health::kServing) {
    caller_.OnReply(
        to.peer, {.header = {.code = code, .call = to.attempt}, .payload = reply_, .health = health}, now_);
  }
  PeerId Served(Duration latency, Duration deadline = 12ms) {
    Start(deadline);
    Wait(latency);
    Reply(sent_.back());
    return sent_.back().peer;
  }
  // Waits, while these peers answer each probe.
  void WaitAnsweringProbes(Duration time, const std::vector<PeerId>& alive,
                           Health health = Health::kServing) {
    for (const Time until = now_ + time; now_ < until; Wait(1ms)) {
      for (const Sent sent : std::vector(sent_)) {
        if (sent.probe && std::ranges::count(alive, sent.peer) > 0) Reply(sent, Code::kOk, health);
      }
    }
  }
  void UseUpTheBudget() {
    for (int i = 0; i < 210; ++i) Start(100ms);
    Wait(60ms);
    for (size_t next = 0; next < sent_.size();) Reply(sent_[next++]);  // a reply may prompt a probe
    sent_.clear();
  }
  std::vector<PeerId> Destinations() const {
    std::vector<PeerId> peers;
    for (const Sent& sent : sent_) {
      if (!sent.probe) peers.push_back(sent.peer);
    }
    return peers;
  }

  Time now_ = Time() + 1h;
  std::vector<PeerId> peers_ = {0, 1, 2};
  size_t last_resorts_ = 0;
  size_t reply_bytes_ = 0;
  bool loses_packets_ = false;
  bool acknowledges_ = false;
  Bytes reply_;
  std::vector<Sent> sent_;
  std::vector<uint32_t> times_given_;  // in microseconds
  std::vector<PeerId> reconnected_;
  std::vector<PeerId> hurried_;
  std::list<TestCall> calls_;
  HedgedCaller::Counters counters_;
  HedgedCaller caller_;
  const CallExplainer explainer_{caller_};
};

TEST_F(HedgedCallerTest, APromptReplyNeedsNoHedge) {
  const TestCall& call = Start();
  Wait(1ms);
  Reply(sent_[0]);
  Wait(1s);
  EXPECT_EQ(call.outcome, Code::kOk);
  EXPECT_THAT(Destinations(), ElementsAre(0));
}

// The table of peers grows while the refusal is handled, which AddressSanitizer watches.
TEST_F(HedgedCallerTest, ALateRefusalMayBeTheFirstToMeetACandidate) {
  peers_ = {0, 1000};
  const TestCall& call = Start();
  now_ += 7ms;
  Reply(sent_[0], Code::kOverloaded);
  EXPECT_EQ(call.outcome, Code::kOverloaded);

  peers_ = {1, 5000, 2};
  Start();
  now_ += 7ms;
  Reply(sent_.back(), Code::kOverloaded);
  EXPECT_THAT(Destinations(), ElementsAre(0, 1, 2));
}

TEST_F(HedgedCallerTest, TriesAllThreeWithinTheDeadlineAndIgnoresTheLosers) {
  const TestCall& call = Start();
  Wait(8ms);
  ASSERT_THAT(Destinations(), ElementsAre(0, 1, 2));
  for (const int attempt : {2, 0, 1}) Reply(sent_[attempt]);
  EXPECT_EQ(call.outcome, Code::kOk);
}

TEST_F(HedgedCallerTest, AHedgeTellsItsPeerOnlyOfTheTimeThatIsLeft) {
  Start();
  Wait(3ms);
  EXPECT_THAT(times_given_, ElementsAre(12'000, 9000));
}

TEST_F(HedgedCallerTest, SilenceEndsAtTheDeadline) {
  const TestCall& call = Start();
  Wait(12ms - 1ns);
  EXPECT_FALSE(call.outcome);
  Wait(1ns);
  EXPECT_EQ(call.outcome, Code::kDeadlineExceeded);
}

// No handshake has ended yet.
class NewCallerTest : public HedgedCallerTest {
 protected:
  NewCallerTest() {
    peers_ = {3, 4, 5};
    for (const PeerId peer : peers_) caller_.OnFirstDial(peer, now_);
  }
  void Refuse(PeerId peer) { caller_.OnDisconnected(peer, FailureOf(peer), now_); }
};

TEST_F(NewCallerTest, WaitsForASlowHandshakeUntilTheDeadline) {
  const TestCall& call = Start(3s);
  const TestCall& shorter = Start(2s);
  Refuse(3);
  Wait(2900ms);
  EXPECT_EQ(shorter.outcome, Code::kUnavailable);
  ASSERT_FALSE(call.outcome);
  caller_.OnConnected(5, PeerKind::kNode, now_);
  ASSERT_THAT(Destinations(), ElementsAre(5));
  Reply(sent_.back());
  EXPECT_EQ(call.outcome, Code::kOk);
}

TEST_F(NewCallerTest, StopsWaitingOnceOthersAreQueuedOrEveryDialHasFailed) {
  const TestCall& call = Start(3s);
  TestCall& in_the_way = Start(3s);
  Wait(2s);
  in_the_way.awaits_first_dials = false;
  Wait(20ms);
  EXPECT_EQ(in_the_way.outcome, Code::kUnavailable);
  EXPECT_FALSE(call.outcome);
  for (const PeerId peer : peers_) Refuse(peer);
  Wait(20ms);
  EXPECT_EQ(call.outcome, Code::kUnavailable);
}

TEST_F(NewCallerTest, ACallThatGivesWayDoesNotTakeSlowHandshakesForASilentShard) {
  Wait(1500ms);
  TestCall& call = Start(3s);
  call.gives_way = true;
  Wait(2900ms);
  caller_.OnConnected(3, PeerKind::kNode, now_);
  ASSERT_THAT(Destinations(), ElementsAre(3));
  Reply(sent_.back());
  EXPECT_EQ(call.outcome, Code::kOk);
}

TEST_F(NewCallerTest, OnePeersRefusalDoesNotEndTheWaitForAnothersHandshake) {
  caller_.OnConnected(3, PeerKind::kNode, now_);
  const TestCall& call = Start(3s);
  Wait(2s);
  Reply(sent_.front(), Code::kVersionUnavailable);
  caller_.OnConnected(4, PeerKind::kNode, now_);
  ASSERT_THAT(Destinations(), ElementsAre(3, 4));
  Reply(sent_.back());
  EXPECT_EQ(call.outcome, Code::kOk);
}

TEST_F(HedgedCallerTest, AvoidsALatePeerUntilItAnswersAProbePromptly) {
  Start();
  Wait(4ms);
  Reply(sent_[1]);
  Reply(sent_[0]);
  Wait(50ms);
  Start();
  ASSERT_THAT(Destinations(), ElementsAre(0, 1, 1));
  const Sent probe = sent_[2];
  ASSERT_TRUE(probe.probe);
  Reply(probe);
  Start();
  EXPECT_THAT(Destinations(), ElementsAre(0, 1, 1, 0));
}

// As a router does that is cut off from the shard nodes.
TEST_F(HedgedCallerTest, APeerThatAnswersOnlyProbesIsTriedLessAndLess) {
  for (int i = 0; i < 1000; ++i) {
    const size_t first = sent_.size();
    const TestCall& call = Start();
    for (size_t next = first; !call.outcome; Wait(1ms)) {
      for (; next < sent_.size(); ++next) {
        if (sent_[next].probe || sent_[next].peer != 0) Reply(sent_[next]);
      }
    }
    ASSERT_EQ(call.outcome, Code::kOk);
    for (size_t next = first; next < sent_.size(); ++next) Reply(sent_[next], Code::kDeadlineExceeded);
    Wait(9ms);
  }
  EXPECT_LT(counters_.hedges.value(), 20);
}

TEST_F(HedgedCallerTest, HedgesStayWithinBudgetWhenEveryPeerIsSlow) {
  for (int i = 0; i < 20'000; ++i) {
    sent_.clear();
    Start(100ms);
    Wait(60ms);
    for (const Sent sent : std::vector(sent_)) Reply(sent);
  }
  EXPECT_LE(counters_.hedges.value(), 200 + (20'000 * 3 / 100));
  EXPECT_GT(counters_.hedges.value(), 0);
}

TEST_F(HedgedCallerTest, WithNoBudgetLeftACallStillLeavesASilentPeer) {
  UseUpTheBudget();
  Start(3s);
  Wait(100ms);
  EXPECT_EQ(Destinations().size(), 1);
  Wait(200ms);
  EXPECT_EQ(Destinations().size(), 2);
}

TEST_F(HedgedCallerTest, WithNoBudgetLeftACallLeavesAPeerThatAnswersOnlyProbes) {
  UseUpTheBudget();
  const TestCall& call = Start(3s);
  WaitAnsweringProbes(100ms, peers_);
  EXPECT_EQ(Destinations().size(), 1);
  WaitAnsweringProbes(200ms, peers_);
  ASSERT_EQ(Destinations().size(), 2);
  Reply(*std::ranges::find(sent_.rbegin(), sent_.rend(), false, &Sent::probe));
  EXPECT_EQ(call.outcome, Code::kOk);
}

TEST_F(HedgedCallerTest, WithNoBudgetLeftACallStaysWhenEveryPeerIsFarBehind) {
  for (int i = 0; i < 210; ++i) Start(3s);
  Wait(700ms);
  for (const Sent sent : std::exchange(sent_, {})) Reply(sent);
  Start(3s);
  Wait(500ms);
  EXPECT_EQ(Destinations().size(), 1);
}

// Until its first reply, such a peer looks like one that is paused, and calls must leave that.
TEST_F(HedgedCallerTest, PeersThatAnswerEverythingFarTooLateAreLeftForFreeOnlyAtFirst) {
  constexpr int kSavings = 5 + 64;
  for (const Duration lag : {300ms, 700ms}) {
    const auto hedges_in = [&](Duration time) {
      const uint64_t before = counters_.hedges.value();
      for (const Time until = now_ + time; now_ < until; Wait(10ms)) {
        Start(3s);
        for (const Sent sent : std::exchange(sent_, {}))
          now_ >= sent.at + lag ? Reply(sent) : sent_.push_back(sent);
      }
      return counters_.hedges.value() - before;
    };
    hedges_in(2 * lag);
    EXPECT_LE(hedges_in(30s), (3000 * 3 / 100) + kSavings) << lag / 1ms;
  }
}

TEST_F(HedgedCallerTest, WithNoBudgetLeftACallFindsTheOnlyPeerThatIsNotSilent) {
  UseUpTheBudget();
  Start(3s);
  ASSERT_THAT(Destinations(), ElementsAre(0));
  WaitAnsweringProbes(400ms, {2});
  EXPECT_THAT(Destinations(), ElementsAre(0, 2));
}

TEST_F(HedgedCallerTest, WithNoBudgetLeftACallPassesASilentPeerAndOneThatRefuses) {
  UseUpTheBudget();
  Start(3s);
  for (int ms = 0; ms < 400; ++ms, Wait(1ms)) {
    for (const Sent sent : std::vector(sent_)) {
      if (sent.peer == 1) Reply(sent, sent.probe ? Code::kOk : Code::kVersionUnavailable);
    }
  }
  EXPECT_THAT(Destinations(), ElementsAre(0, 1, 2));
}

TEST_F(HedgedCallerTest, WithNoBudgetLeftACallStaysInTheQueueOfAPeerThatSaysItIsOverloaded) {
  UseUpTheBudget();
  Start(3s);
  WaitAnsweringProbes(2900ms, peers_, Health::kOverloaded);
  EXPECT_THAT(Destinations(), ElementsAre(0));
}

TEST_F(HedgedCallerTest, APeerThatSaysItIsBrokenIsAvoidedUntilItSaysOtherwise) {
  Start();
  Reply(sent_[0], Code::kOk, Health::kCutOff);
  EXPECT_EQ(Served(300us), 1);
  WaitAnsweringProbes(1ms, {0}, Health{200});
  EXPECT_FALSE(caller_.IsUsable(0, now_)) << "a word from a later release counts as unhealthy";
  Wait(50ms);
  EXPECT_EQ(Served(300us), 1);
  WaitAnsweringProbes(1ms, {0});
  EXPECT_EQ(Served(300us), 0);
  EXPECT_EQ(counters_.hedges.value(), 0);
}

TEST_F(HedgedCallerTest, AStragglerIsHedgedBeforeCallsThatAreAllLate) {
  HedgedCaller::Siblings all_late;
  for (int i = 0; i < 4; ++i) Start(12ms, &all_late);
  HedgedCaller::Siblings one_late;
  for (int i = 0; i < 4; ++i) Start(12ms, &one_late);
  for (const int i : {4, 5, 6}) Reply(sent_[i]);
  Wait(4ms);
  EXPECT_EQ(counters_.hedges.value(), 1);
  Wait(2100us);
  EXPECT_GE(counters_.hedges.value(), 5);
}

TEST_F(HedgedCallerTest, ALastResortIsUsedOnlyWhenTheOthersAreOutOfReach) {
  last_resorts_ = 1;
  Start();
  Wait(12ms);
  EXPECT_THAT(Destinations(), ElementsAre(0, 1));
  Wait(HedgedCaller::kSilence);
  Start();
  EXPECT_THAT(Destinations(), ElementsAre(0, 1, 2));
}

TEST_F(HedgedCallerTest, AHedgeTakesALastResortOnceTheOthersHaveBeenSilentForAWholeDeadline) {
  last_resorts_ = 1;
  Start();
  Wait(20ms);
  Start();
  Wait(5ms);
  EXPECT_THAT(Destinations(), ElementsAre(0, 1, 0, 2));
}

TEST_F(HedgedCallerTest, ASilentPeerIsSentOneProbe) {
  UseUpTheBudget();
  Start(3s);
  Wait(900ms);
  EXPECT_EQ(std::ranges::count_if(sent_, [](const Sent& sent) { return sent.probe && sent.peer == 0; }), 1);
}

TEST_F(HedgedCallerTest, AHedgeThatWonIsNotGivenBack) {
  for (int i = 0; i < 1000; ++i) {
    sent_.clear();
    Start(100ms);
    Wait(60ms);
    for (const Sent sent : std::vector(sent_.rbegin(), sent_.rend()))
      Reply(sent, sent.attempt == sent_.back().attempt ? Code::kOk : Code::kDeadlineExceeded);
    Wait(50ms);
  }
  EXPECT_LE(counters_.hedges.value(), 64 + 30);
}

TEST_F(HedgedCallerTest, ARefusalOrALostConnectionMovesOnAtOnceAndCostsNoBudget) {
  const TestCall& call = Start();
  Reply(sent_[0], Code::kVersionUnavailable);
  caller_.OnDisconnected(1, {Code::kUnavailable, "reset"}, now_);
  ASSERT_THAT(Destinations(), ElementsAre(0, 1, 2));
  Reply(sent_[2]);
  EXPECT_EQ(call.outcome, Code::kOk);
  EXPECT_EQ(counters_.hedges.value(), 0);
}

TEST_F(HedgedCallerTest, TheCallersOwnMistakeIsNotRetried) {
  const TestCall& call = Start();
  Reply(sent_[0], Code::kUnknownTable);
  EXPECT_EQ(call.outcome, Code::kUnknownTable);
  EXPECT_THAT(Destinations(), ElementsAre(0));
}

TEST_F(HedgedCallerTest, WithNowhereToGoACallWaitsForAPeerButNotForEver) {
  for (const PeerId peer : peers_) caller_.OnDisconnected(peer, {Code::kUnavailable, "reset"}, now_);
  const TestCall& hopeless = Start(1h);
  Wait(2s);
  EXPECT_EQ(hopeless.outcome, Code::kUnavailable);
  Start(1h);
  Wait(100ms);
  EXPECT_THAT(Destinations(), IsEmpty());
  caller_.OnConnected(2, PeerKind::kNode, now_);
  EXPECT_THAT(Destinations(), ElementsAre(2));
}

TEST_F(HedgedCallerTest, ALongSilentConnectionIsReplaced) {
  Start();
  Wait(4ms);
  Reply(sent_[1]);
  Wait(2s);
  Start();
  EXPECT_THAT(reconnected_, ElementsAre(0));
}

class AcknowledgingPeerTest : public HedgedCallerTest {
 protected:
  AcknowledgingPeerTest() {
    acknowledges_ = true;
    Start();
    Wait(4ms);
    Reply(sent_[1]);
  }
  size_t ReconnectionsAfter(Duration silence) {
    for (; silence > 0s; silence -= 100ms) {
      Wait(100ms);
      caller_.IsUsable(0, now_);
    }
    return reconnected_.size();
  }
};

TEST_F(AcknowledgingPeerTest, KeepsItsConnectionThroughSilenceButNotForEver) {
  EXPECT_EQ(ReconnectionsAfter(9s), 0);
  EXPECT_FALSE(caller_.IsUsable(0, now_));
  EXPECT_EQ(ReconnectionsAfter(3s), 1);
}

TEST_F(AcknowledgingPeerTest, LosesItOnceAProbeIsNotAcknowledged) {
  EXPECT_EQ(ReconnectionsAfter(3500ms), 0);
  EXPECT_EQ(std::ranges::count_if(sent_, &Sent::probe), 3);
  acknowledges_ = false;
  EXPECT_EQ(ReconnectionsAfter(1s), 1);
}

TEST_F(HedgedCallerTest, UnderAWaitingCallItIsReplacedOnlyIfItLosesPacketsAndTheCallOutwaitsTheCut) {
  peers_ = {0};
  const TestCall& call = Start(60s);
  Wait(5s);
  EXPECT_THAT(reconnected_, IsEmpty()) << "the peer may only be paused";
  loses_packets_ = true;
  Wait(20s);
  ASSERT_THAT(reconnected_, ElementsAre(0));
  caller_.OnConnected(0, PeerKind::kNode, now_);
  Reply(sent_.back());
  EXPECT_EQ(call.outcome, Code::kOk);
}

TEST_F(HedgedCallerTest, OneThatLosesPacketsIsReplacedBeforeTheNextCallNeedsIt) {
  Start();
  Wait(4ms);
  Reply(sent_[1]);
  loses_packets_ = true;
  Wait(2s);
  EXPECT_THAT(reconnected_, ElementsAre(0));
  EXPECT_EQ(caller_.next_tick(), kNever);
}

TEST_F(HedgedCallerTest, ANewCallerSoonLearnsThatItsNetworkIsSlow) {
  for (int i = 0; i < 100; ++i) {
    sent_.clear();
    Start(100ms);
    Wait(15ms);
    for (const Sent sent : std::vector(sent_)) Reply(sent);
  }
  EXPECT_LT(counters_.hedges.value(), 15);
}

// Most take 1 ms, and one in twenty is six times as large and as slow.
TEST_F(HedgedCallerTest, ACallIsLateOnlyForItsSize) {
  for (int i = 1; i <= 2000; ++i) {
    const int size = i % 20 == 0 ? 6 : 1;
    reply_bytes_ = size_t{20'000} * size;
    if (i == 1000) sent_.clear();
    const size_t first = sent_.size();
    Start();
    Wait(size * 1ms);
    for (size_t next = first; next < sent_.size();) Reply(sent_[next++]);
    Wait(5ms);
  }
  EXPECT_EQ(Destinations(), std::vector<PeerId>(1001, 0));
  sent_.clear();
  reply_bytes_ = 20'000;
  Start();
  Wait(3ms);
  EXPECT_THAT(Destinations(), ElementsAre(0, 1));
}

// Nodes that say how long each call waited.
class QueuedCallerTest : public HedgedCallerTest {
 protected:
  // A call every 10 ms. Returns where they went, hedges included.
  std::vector<PeerId> Run(int calls, const std::array<Duration, 3>& waits, bool crowded = true) {
    std::vector<PeerId> destinations;
    for (int step = 0; step < calls * 100; ++step, Wait(100us)) {
      if (step % 100 == 0) Start();
      for (const Sent sent : std::exchange(sent_, {})) {
        const Duration wait = waits.at(sent.peer);
        if (now_ < sent.at + wait) {
          sent_.push_back(sent);
          continue;
        }
        const ShardReplyHeader header{.waited_us = static_cast<uint32_t>(wait / 1us),
                                      .crowded = crowded ? 1U : 0U};
        reply_ = Bytes::Copy(std::as_bytes(std::span(&header, 1)));
        Reply(sent);
        if (!sent.probe) destinations.push_back(sent.peer);
      }
    }
    return destinations;
  }
};

TEST_F(QueuedCallerTest, QueuesAtEveryReplicaSoonEndTheHedging) {
  Run(300, {500us, 500us, 500us});
  Run(20, {8ms, 8ms, 8ms});
  EXPECT_LE(counters_.hedges.value(), 5);
}

TEST_F(QueuedCallerTest, CallersLeaveACrowdedReplicasQueueAFewAtATime) {
  int left_at_once = 0;
  for (int caller = 0; caller < 50; ++caller) {
    ASSERT_EQ(Run(500, {500us, 500us, 500us}).back(), 0);
    left_at_once += Run(5, {3ms, 500us, 500us}).back() != 0 ? 1 : 0;
    Run(300, {3ms, 500us, 500us});
    EXPECT_EQ(Run(20, {3ms, 500us, 500us}), std::vector<PeerId>(20, 1));
  }
  EXPECT_LE(left_at_once, 15);
}

// Its processor is shared, and calls to the other replicas would cost theirs more.
TEST_F(QueuedCallerTest, AShortQueueAtAReplicaWithLittleToDoScattersNothing) {
  Run(300, {500us, 500us, 500us}, /*crowded=*/false);
  Run(1, {3ms, 3ms, 3ms}, /*crowded=*/false);
  EXPECT_EQ(Run(100, {3ms, 3ms, 3ms}, /*crowded=*/false), std::vector<PeerId>(100, 0));
}

TEST_F(QueuedCallerTest, AReplicaThatIsStarvedOfItsProcessorCostsNoCall) {
  Run(300, {500us, 500us, 500us}, /*crowded=*/false);
  Run(1000, {30ms, 500us, 500us}, /*crowded=*/false);
  EXPECT_EQ(std::ranges::count(calls_, Code::kOk, &TestCall::outcome), 1300);
}

TEST_F(HedgedCallerTest, CallsToNodesEarnNoHedgesToRouters) {
  const std::vector<PeerId> routers = {3, 4, 5};
  for (const PeerId router : routers) caller_.OnConnected(router, PeerKind::kRouter, now_);
  for (int lookup = 0; lookup < 100; ++lookup) {
    peers_ = {0, 1, 2};
    for (int call = 0; call < 30; ++call) Served(100us);
    peers_ = routers;
    sent_.clear();
    Start();
    Wait(11ms);
    for (size_t next = 0; next < sent_.size();) Reply(sent_[next++]);
  }
  EXPECT_LE(counters_.hedges.value(), 6 + 3);
}

// A lookup every 10 ms, with 12 ms to spare.
class ThrottledCallerTest : public HedgedCallerTest {
 protected:
  // Every peer answers each message after `latency()`. Returns how many lookups were held back.
  int HeldBackOf(int lookups, const std::function<Duration()>& latency, Code code = Code::kOk) {
    int held_back = 0;
    for (int ms = 0; ms < lookups * 10; ++ms, Wait(1ms)) {
      if (ms % 10 == 0) {
        latency_ = latency();
        caller_.Admits(12ms, now_) ? void(Start()) : void(++held_back);
      }
      for (const PeerId peer : std::exchange(reconnected_, {})) caller_.OnConnected(peer, kind_, now_);
      for (const Sent sent : std::exchange(sent_, {})) replies_.emplace(sent.at + latency_, sent);
      while (!replies_.empty() && replies_.begin()->first <= now_)
        Reply(replies_.extract(replies_.begin()).mapped(), code);
    }
    return held_back;
  }
  int HeldBackOf(int lookups, Duration latency, Code code = Code::kOk) {
    return HeldBackOf(lookups, [&] { return latency; }, code);
  }

  PeerKind kind_ = PeerKind::kNode;
  Duration latency_{};
  std::multimap<Time, Sent> replies_;
};

TEST_F(ThrottledCallerTest, LateRepliesHoldLookupsBackUntilTheQueuesHaveGone) {
  EXPECT_GT(HeldBackOf(200, 40ms), 100);
  HeldBackOf(100, 1ms);
  EXPECT_EQ(HeldBackOf(200, 1ms), 0);
}

TEST_F(ThrottledCallerTest, SoDoNodesThatReadCallsTooLate) {
  EXPECT_GT(HeldBackOf(200, 14ms, Code::kDeadlineExceeded), 100);
}

TEST_F(ThrottledCallerTest, SoDoRefusalsForOverload) {
  EXPECT_GT(HeldBackOf(200, 1ms, Code::kOverloaded), 100);
}

TEST_F(ThrottledCallerTest, SilenceHoldsNothingBackNorDoesItsEnd) {
  const Time wakes = now_ + 900ms;
  EXPECT_EQ(HeldBackOf(300, [&] { return std::max<Duration>(wakes - now_, 1ms); }), 0);
  EXPECT_EQ(HeldBackOf(1000, 1h), 0);
}

TEST_F(ThrottledCallerTest, ARouterThatWaitedForASilentShardHoldsNothingBack) {
  kind_ = PeerKind::kRouter;
  for (const PeerId peer : peers_) caller_.OnConnected(peer, kind_, now_);
  EXPECT_EQ(HeldBackOf(500, 13ms, Code::kDeadlineExceeded), 0);
}

TEST_F(ThrottledCallerTest, NorDoesThePartThatItThenSendsTooLate) {
  const ShardReplyHeader header{.flags = ShardReplyHeader::kPartial, .router = {.unanswered = 1}};
  reply_ = Bytes::Copy(std::as_bytes(std::span(&header, 1)));
  EXPECT_EQ(HeldBackOf(500, 13ms), 0);
}

TEST_F(ThrottledCallerTest, BurstsThatMakeAllLateForAThirdOfASecondHoldNothingBack) {
  int lookups = 0;
  EXPECT_EQ(HeldBackOf(3000, [&] { return ++lookups % 100 > 66 ? 20ms : 2ms; }), 0);
}

TEST_F(ThrottledCallerTest, LookupsThatAreTooLargeForTheirDeadlineHoldNoOthersBack) {
  int lookups = 0;
  const auto latency = [&] {
    const int size = ++lookups % 10 < 6 ? 14 : 2;
    reply_bytes_ = size_t{70'000} * size;
    return size * 1ms;
  };
  EXPECT_EQ(HeldBackOf(3000, latency), 0);
}

TEST_F(ThrottledCallerTest, OneMissInTenHoldsNothingBack) {
  Random random(1);
  EXPECT_EQ(HeldBackOf(20'000, [&] { return random.Below(10) == 0 ? 30ms : 6ms; }), 0);
}

TEST_F(ThrottledCallerTest, LookupsThatAreSlowButTimelyAreNotHeldBackForEver) {
  ASSERT_GT(HeldBackOf(200, 40ms), 0);
  HeldBackOf(3100, 10ms);
  EXPECT_EQ(HeldBackOf(200, 10ms), 0);
}

// A client's budget for hedges among routers.
class SavingsTest : public HedgedCallerTest {
 protected:
  uint64_t HedgesOf(int calls, Duration latency, Duration pause) {
    const uint64_t before = counters_.hedges.value();
    for (int i = 0; i < calls; ++i) {
      sent_.clear();
      Start(1s);
      Wait(latency);
      for (size_t next = 0; next < sent_.size();) Reply(sent_[next++]);
      Wait(pause);
    }
    return counters_.hedges.value() - before;
  }

  // A minute of calls, while router 0 answers probes, and gives calls only `refusal`, if anything, at the
  // end.
  ptrdiff_t FailuresWithABrokenRouter(Duration gap, std::optional<Code> refusal) {
    calls_.clear();
    for (Duration time = 0ms; time < 62s; time += 1ms) {
      if (time < 60s && time % gap == 0ms) Start(1s);
      Wait(1ms);
      for (const PeerId peer : std::exchange(reconnected_, {}))
        caller_.OnConnected(peer, PeerKind::kNode, now_);
      for (const Sent sent : std::exchange(sent_, {})) {
        if (sent.probe || sent.peer != 0) {
          Reply(sent);
        } else if (refusal) {
          now_ < sent.at + 875ms ? sent_.push_back(sent) : Reply(sent, *refusal);
        }
      }
    }
    return std::ranges::count_if(calls_, [](const TestCall& call) { return call.outcome != Code::kOk; });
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
  EXPECT_LE(counters_.hedges.value(), 10);
}

TEST_F(SavingsTest, AQuietClientDoesNotUseUpItsHedgesOnPausesThatTheyGetItPast) {
  for (int i = 0; i < 20; ++i) {
    sent_.clear();
    Start(100ms);
    for (int step = 0; step < 500; ++step, Wait(100us)) {
      for (const Sent& sent : std::exchange(sent_, {})) sent.probe ? Reply(sent) : sent_.push_back(sent);
      if (sent_.size() > 1) break;
    }
    ASSERT_EQ(sent_.size(), 2) << i;
    Reply(sent_[1]);
    Reply(sent_[0]);
    Wait(500ms);
  }
}

TEST_F(SavingsTest, RoutersThatAreAllSlowAreNotLeftForFree) { EXPECT_LE(HedgesOf(30, 900ms, 0ms), 9); }

TEST_F(SavingsTest, EvenANewClientCanHedgeAllOfABurst) {
  for (int i = 0; i < 50; ++i) Start(1s);
  Wait(3ms);
  EXPECT_EQ(counters_.hedges.value(), 50);
}

TEST_F(SavingsTest, AClientThatSpentAllWhenBusyCanSoonHedgeWhenQuiet) {
  UseUpTheBudget();
  ASSERT_EQ(HedgesOf(1, 200ms, 0ms), 0);
  HedgesOf(40, 1ms, 500ms);
  EXPECT_EQ(HedgesOf(1, 200ms, 0ms), 1);
}

class UndefendedCallerTest : public HedgedCallerTest {
 protected:
  UndefendedCallerTest() : HedgedCallerTest(/*defences=*/false) {}
};

TEST_F(UndefendedCallerTest, KeepsToASilentPeer) {
  Start();
  Wait(50ms);
  Start();
  EXPECT_THAT(Destinations(), ElementsAre(0, 0));
}

TEST_F(HedgedCallerTest, PeersThatWereLostBeforeTheCallAreNamedWithTheirCauses) {
  for (const PeerId peer : peers_) caller_.OnDisconnected(peer, FailureOf(peer), now_);
  const TestCall& call = Start();
  Wait(12ms);
  EXPECT_EQ(explainer_.AccountOf(call, now_),
            "peer 0: unreachable: TLS: certificate verify failed; "
            "peer 1 and peer 2: unreachable: Connection refused");
}

TEST_F(HedgedCallerTest, ASilentPeerIsToldFromOneThatIsOnlyLate) {
  peers_ = {0};
  const TestCall& first = Start();
  Wait(12ms);
  EXPECT_EQ(explainer_.AccountOf(first, now_), "peer 0: no reply for 12.0 ms");
  Wait(300ms);
  const TestCall& second = Start();
  Wait(12ms);
  EXPECT_EQ(explainer_.AccountOf(second, now_), "peer 0: connected, but silent for 324.0 ms");
}

TEST_F(HedgedCallerTest, ALateReplyTellsASlowNetworkFromAQueue) {
  peers_ = {0};
  for (const uint32_t waited_us : {100U, 29'000U}) {
    Start();
    Wait(30ms);
    const ShardReplyHeader header{.waited_us = waited_us};
    for (const Sent sent : std::exchange(sent_, {})) {
      caller_.OnReply(
          0, {.header = {.call = sent.attempt}, .payload = Bytes::Copy(std::as_bytes(std::span(&header, 1)))},
          now_);
    }
    const char* const expected = waited_us == 100
                                     ? "after 0.1 ms in its queue, which leaves 29.9 ms for the network"
                                     : "after 29.0 ms in its queue, which leaves 1.0 ms";
    EXPECT_THAT(explainer_.AccountOf(calls_.back(), now_), HasSubstr(expected));
    EXPECT_THAT(explainer_.WhyHeldBack(now_), HasSubstr(expected));
  }
}

TEST_F(HedgedCallerTest, AReasonThatComesAfterTheDeadlineExplainsTheNextCallAndIsThenForgotten) {
  peers_ = {0};
  Start();
  Wait(13ms);
  caller_.OnReply(0,
                  {.header = {.code = Code::kDeadlineExceeded, .call = sent_[0].attempt},
                   .payload = Bytes::Copy(AsBytes("shard 3 is silent"))},
                  now_);
  const TestCall& next = Start();
  Wait(12ms);
  EXPECT_THAT(explainer_.AccountOf(next, now_),
              HasSubstr("it last said, after 13.0 ms: [shard 3 is silent]"));
  for (const Sent sent : std::vector(sent_)) Reply(sent);
  Wait(3s);
  EXPECT_EQ(explainer_.AccountOf(Start(), now_), "peer 0: no reply for 0.0 ms");
}

TEST_F(HedgedCallerTest, TinyCallsDoNotPutOffTheHedgeOfALargeOne) {
  for (int i = 0; i < 1000; ++i) {
    reply_bytes_ = i % 2 == 0 ? 4 : 16;
    Served(i % 2 == 0 ? 100us : 400us);
  }
  sent_.clear();
  reply_bytes_ = 1'000'000;
  Start(100ms);
  Wait(60ms);
  EXPECT_GE(Destinations().size(), 2);
}

TEST_F(HedgedCallerTest, ASilentPeerHurriesTheDialsOfTheOthersOnce) {
  for (const PeerId peer : {1, 2}) caller_.OnDisconnected(peer, {Code::kUnavailable, "refused"}, now_);
  Start(1s);
  Start(1s);
  Wait(200ms);
  EXPECT_THAT(hurried_, IsEmpty());
  Wait(700ms);
  EXPECT_THAT(hurried_, ElementsAre(0, 1, 2));
}

TEST_F(HedgedCallerTest, ACallWhoseFirstChoiceHasFailedNeedsItsSecondBeforeOthersNeedTheirFirst) {
  const std::vector<PeerId> nodes = {3, 4, 5, 6};
  for (const size_t first : {0, 2}) {
    TestCall& call = calls_.emplace_back();
    call.candidates = std::span(nodes).subspan(first, 2);
    call.wanted_by = call.deadline = now_ + 1s;
    caller_.Start(call, now_);
  }
  EXPECT_EQ(caller_.MostNeeded([](PeerId peer) { return peer != 5; }), 6);
}

}  // namespace
}  // namespace sheaf
