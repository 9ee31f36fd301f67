// Which server a call goes to, by what the reader has seen of each, and what it says of them when none
// answers.
#include "flight/three_servers.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::SizeIs;

class ContactsTest : public ThreeServersTest {
 protected:
  // Server 0 does not answer a call, which 1 then does.
  void LeaveTheFirstBehind() {
    Start();
    Wait(4ms);
    AnswerCall(1);
  }
};

// Refusals

TEST_F(ContactsTest, ARefusalOrALostLinkMovesOnAtOnceAndCostsNoHedge) {
  const Asked& asked = Start();
  RefuseCall(0, Code::kVersionUnavailable);
  Disconnect(servers_[1]);
  ASSERT_THAT(Destinations(), ElementsAre(0, 1, 2));
  AnswerCall(2);
  EXPECT_EQ(asked.code(), Code::kOk);
  EXPECT_EQ(hedges(), 0);
}

TEST_F(ContactsTest, TheCallersOwnMistakeIsNotRetried) {
  const Asked& asked = Start();
  RefuseCall(0, Code::kUnknownTable);
  EXPECT_EQ(asked.code(), Code::kUnknownTable);
  EXPECT_THAT(Destinations(), ElementsAre(0));
}

TEST_F(ContactsTest, ARefusalForOverloadIsRetriedOnlyWhereThereIsALink) {
  Disconnect(servers_[1]);
  const Asked& asked = Start();
  RefuseCall(0, Code::kOverloaded);
  ASSERT_THAT(Destinations(), ElementsAre(0, 2));
  RefuseCall(1, Code::kOverloaded);
  EXPECT_EQ(asked.code(), Code::kOverloaded);
}

// Avoiding a server

TEST_F(ContactsTest, ALateServerIsAvoidedUntilItAnswersAProbePromptly) {
  LeaveTheFirstBehind();
  AnswerCall(0);
  Wait(50ms);
  Start();
  ASSERT_THAT(probes_, SizeIs(1));
  AnswerProbes();
  Start();
  EXPECT_THAT(Destinations(), ElementsAre(0, 1, 1, 0));
}

// As one does whose host stalls.
TEST_F(ContactsTest, OneThatStragglesAgainIsPassedOverForAWhileThoughItAnswersProbes) {
  const auto straggle = [&] {
    EXPECT_EQ(Served(300us), 0);
    LeaveTheFirstBehind();
    AnswerCall(0);
    sent_.clear();
    for (int i = 0; i < 2; ++i, WaitAnsweringProbes(50ms)) Served(300us);
  };
  straggle();
  straggle();
  EXPECT_EQ(Served(300us), 1);
  WaitAnsweringProbes(5s);
  for (int i = 0; i < 100; ++i) ASSERT_EQ(Served(300us), 0);
  straggle();
  EXPECT_EQ(Served(300us), 0) << "the earlier ones are forgotten";

  WaitAnsweringProbes(1min);
  load_.advice.queue_us = 600;
  for (int i = 0; i < 4; ++i) straggle();
  EXPECT_EQ(Served(300us), 0) << "it has a queue, so it is only busy";
}

// As a router does that is cut off from the shard nodes.
TEST_F(ContactsTest, OneThatAnswersOnlyProbesIsTriedLessAndLess) {
  for (int i = 0; i < 1000; ++i, Wait(9ms)) {
    const Asked& asked = Start();
    for (; !asked.answer; WaitAnsweringProbes(1ms)) {
      if (Rank(sent_.back().peer) != 0) AnswerCall(sent_.size() - 1);
    }
    ASSERT_EQ(asked.code(), Code::kOk);
    for (const Sent& call : std::exchange(sent_, {})) Reply(call, Error(Code::kDeadlineExceeded, "late"));
  }
  EXPECT_LT(hedges(), 20);
}

TEST_F(ContactsTest, OneThatSaysItIsBrokenIsAvoidedUntilItSaysOtherwise) {
  health_ = Health::kBehind;
  Start();
  AnswerCall(0);
  health_ = Health::kServing;
  AnswerAll();
  EXPECT_EQ(Served(300us), 1);
  health_ = Health{200};
  WaitAnsweringProbes(1ms);
  health_ = Health::kServing;
  Wait(50ms);
  EXPECT_EQ(Served(300us), 1) << "a word from a later release counts as unhealthy";
  WaitAnsweringProbes(1ms);
  EXPECT_EQ(Served(300us), 0);
  EXPECT_EQ(hedges(), 0);
}

TEST_F(ContactsTest, ASilentOneIsSentOneProbe) {
  UseUpTheBudget();
  Start(3s);
  Wait(900ms);
  EXPECT_EQ(std::ranges::count(probes_, servers_[0], &Sent::peer), 1);
}

class UndefendedTest : public ThreeServersTest {
 protected:
  UndefendedTest() : ThreeServersTest(LookupPath::kDirect, /*defences=*/false) {}
};

TEST_F(UndefendedTest, AReaderKeepsToASilentServer) {
  Start();
  Wait(50ms);
  Start();
  EXPECT_THAT(Destinations(), ElementsAre(0, 0));
}

// The shard has two replicas left.
class LastResortTest : public ThreeServersTest {
 protected:
  LastResortTest() : ThreeServersTest(LookupPath::kAuto) { Disconnect(servers_[2]); }
};

TEST_F(LastResortTest, ARouterIsAskedOnlyWhenTheReplicasAreOutOfReach) {
  Start();
  Wait(12ms);
  EXPECT_THAT(Destinations(), ElementsAre(0, 1));
  Wait(tuning::kSilence);
  Start();
  EXPECT_THAT(Destinations(), ElementsAre(0, 1, 3));
}

TEST_F(LastResortTest, AHedgeGoesToOneOnceTheyHaveBeenSilentForAWholeDeadline) {
  Start();
  Wait(20ms);
  const Asked& asked = Start();
  Wait(5ms);
  ASSERT_EQ(Destinations().back(), 3);
  AnswerCall(sent_.size() - 1);
  EXPECT_EQ(asked.code(), Code::kOk);
}

// Queues

// Nodes that say how long each call waited.
class QueuesTest : public ThreeServersTest {
 protected:
  // A lookup every 10 ms. Returns where their calls went, hedges included.
  std::vector<int> Run(int lookups, const std::array<Duration, 3>& waits, bool crowded = true) {
    std::vector<int> destinations;
    for (int step = 0; step < lookups * 100; ++step, Wait(100us)) {
      if (step % 100 == 0) lookups_.push_back(&Start());
      for (const Sent& call : std::exchange(sent_, {})) {
        waited_ = waits.at(Rank(call.peer));
        load_ = {crowded, {.queue_us = static_cast<uint32_t>(waited_ / 1us)}};
        now_ < call.at + waited_ ? sent_.push_back(call) : Answer(call);
        if (now_ >= call.at + waited_) destinations.push_back(Rank(call.peer));
      }
      for (const Sent& probe : std::exchange(probes_, {}))
        now_ < probe.at + waits.at(Rank(probe.peer)) ? probes_.push_back(probe) : Reply(probe, Bytes());
    }
    return destinations;
  }

  std::vector<const Asked*> lookups_;
};

TEST_F(QueuesTest, QueuesAtEveryReplicaSoonEndTheHedging) {
  Run(300, {500us, 500us, 500us});
  Run(20, {8ms, 8ms, 8ms});
  EXPECT_LE(hedges(), 5);
}

TEST_F(QueuesTest, AmongCrowdedReplicasASuddenQueueIsSatOutButAPauseIsNot) {
  Run(300, {500us, 500us, 500us});
  Run(1, {7ms, 7ms, 7ms});
  EXPECT_EQ(hedges(), 0);
  Run(300, {500us, 500us, 500us});
  Run(20, {200ms, 500us, 500us});
  EXPECT_GT(hedges(), 0);
  EXPECT_EQ(std::ranges::count(lookups_, Code::kOk, &Asked::code), 621);
}

TEST_F(QueuesTest, ACrowdedReplicasCallsAreSpreadOverAllAndComeBackOnceItHasRoom) {
  ASSERT_EQ(Run(100, {500us, 500us, 500us}, /*crowded=*/false), std::vector(100, 0));
  const std::vector<int> spread = Run(600, {3ms, 500us, 500us});
  for (const int replica : {0, 1, 2}) EXPECT_NEAR(std::ranges::count(spread, replica), 200, 70) << replica;
  EXPECT_LT(std::ranges::count(spread, 0), 200);
  Run(6000, {500us, 500us, 500us}, /*crowded=*/false);
  EXPECT_EQ(Run(100, {500us, 500us, 500us}, /*crowded=*/false), std::vector(100, 0));
}

// Its processor is shared, and calls to the other replicas would cost theirs more.
TEST_F(QueuesTest, AShortQueueAtAReplicaWithLittleToDoScattersNothing) {
  Run(300, {500us, 500us, 500us}, /*crowded=*/false);
  Run(1, {3ms, 3ms, 3ms}, /*crowded=*/false);
  EXPECT_EQ(Run(100, {3ms, 3ms, 3ms}, /*crowded=*/false), std::vector(100, 0));
}

TEST_F(QueuesTest, AReplicaThatIsStarvedOfItsProcessorCostsNoLookup) {
  Run(300, {500us, 500us, 500us}, /*crowded=*/false);
  Run(1000, {30ms, 500us, 500us}, /*crowded=*/false);
  EXPECT_EQ(std::ranges::count(lookups_, Code::kOk, &Asked::code), 1300);
}

// Links

TEST_F(ContactsTest, WithNowhereToGoACallWaitsForAServerButNotForEver) {
  for (const PeerId server : servers_) Disconnect(server);
  const Asked& hopeless = Start(1h);
  Wait(2s);
  EXPECT_EQ(hopeless.code(), Code::kUnavailable);
  Start(1h);
  Wait(100ms);
  EXPECT_THAT(sent_, IsEmpty());
  Connect(servers_[2]);
  EXPECT_THAT(Destinations(), ElementsAre(2));
}

TEST_F(ContactsTest, ALinkThatLosesPacketsIsReplacedBeforeTheNextCallNeedsIt) {
  LeaveTheFirstBehind();
  losing_packets_ = {servers_[0]};
  Wait(2s);
  EXPECT_THAT(RanksOf(dials_), ElementsAre(0));
  EXPECT_GT(dispatcher().next_tick(), now_ + 10s);
}

TEST_F(ContactsTest, OneThatLosesNoneIsKeptThroughSilenceButNotForEver) {
  LeaveTheFirstBehind();
  Wait(9s);
  EXPECT_THAT(dials_, IsEmpty());
  EXPECT_EQ(StateOf(servers_[0]), PeerState::kSilent);
  Wait(3s);
  EXPECT_THAT(RanksOf(dials_), ElementsAre(0));
}

TEST_F(ContactsTest, ItIsReplacedOnceItBeginsToLoseThem) {
  LeaveTheFirstBehind();
  Wait(3500ms);
  EXPECT_THAT(dials_, IsEmpty());
  EXPECT_GE(probes_.size(), 3) << "only a packet can show that it has been cut";
  losing_packets_ = {servers_[0]};
  Wait(1s);
  EXPECT_THAT(RanksOf(dials_), ElementsAre(0));
}

TEST_F(ContactsTest, APatientCallOutwaitsACut) {
  for (const int gone : {1, 2}) Disconnect(servers_[gone]);
  const Asked& asked = Start(60s);
  Wait(5s);
  EXPECT_THAT(RanksOf(dials_), Not(testing::Contains(0))) << "the server may only be paused";
  losing_packets_ = undialled_ = {servers_[0]};
  Wait(20s);
  Connect(servers_[0]);
  AnswerCall(sent_.size() - 1);
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_F(ContactsTest, ASilentServerHurriesTheDialsOfTheOthers) {
  for (const int gone : {1, 2}) Disconnect(servers_[gone]);
  Wait(1min);
  dials_.clear();
  Start(1s);
  Wait(300ms);
  EXPECT_THAT(RanksOf(dials_), testing::IsSupersetOf({1, 2}));
}

// In a rolling restart, the one that goes has waited for the last to be back.
TEST_F(ContactsTest, LosingAServerEndsTheWaitToDialTheOthers) {
  Disconnect(servers_[1]);
  Wait(1min);
  for (dials_.clear(); dials_.empty();) Wait(1ms);
  dials_.clear();
  Disconnect(servers_[2]);
  Wait(tuning::kSilence);
  EXPECT_THAT(RanksOf(dials_), testing::Contains(1));
}

// No handshake with any of a shard's three replicas has ended yet.
class NewReaderTest : public FlightTest {
 protected:
  NewReaderTest() {
    undialled_ = {0, 1, 2};
    holders_ = {{0, 1, 2}};
    Begin(LookupPath::kDirect, {.shards = 1});
  }

  const Asked& Start(const Request& request) {
    const Asked& asked = Ask("wide", 1, request);
    Go();
    return asked;
  }
};

TEST_F(NewReaderTest, ACallWaitsForASlowHandshakeUntilItsDeadline) {
  const Asked& asked = Start({.deadline = 3s});
  const Asked& shorter = Start({.deadline = 2s});
  Disconnect(0);
  Wait(2900ms);
  EXPECT_EQ(shorter.code(), Code::kUnavailable);
  Connect(2);
  AnswerAll();
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_F(NewReaderTest, ItStopsOnceEveryDialHasFailed) {
  const Asked& asked = Start({.deadline = 3s});
  Wait(2s);
  EXPECT_EQ(asked.code(), std::nullopt);
  for (const PeerId replica : {0, 1, 2}) Disconnect(replica);
  Wait(20ms);
  EXPECT_EQ(asked.code(), Code::kUnavailable);
}

TEST_F(NewReaderTest, OneReplicasRefusalDoesNotEndTheWaitForAnothersHandshake) {
  Connect(0);
  const Asked& asked = Start({.deadline = 3s});
  Wait(2s);
  Reply(std::exchange(sent_, {}).at(0), Error(Code::kVersionUnavailable, "not held"));
  Connect(1);
  AnswerAll(/*silent=*/0);
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_F(NewReaderTest, ADialThatAMachineHasTakenIsRepeatedOnlyAfterTheLongestSilence) {
  Start({.deadline = 1min});
  Wait(tuning::kLongestSilence);
  EXPECT_THAT(dials_, SizeIs(3));
  Wait(2s);
  EXPECT_THAT(dials_, SizeIs(6));
}

// Accounts

class AccountsTest : public ThreeServersTest {
 protected:
  AccountsTest() {
    for (const int gone : {1, 2}) Disconnect(servers_[gone]);
  }

  std::string WhyOneFails() {
    const Asked& asked = Start();
    Wait(12ms);
    return std::string(asked.answer->status().message());
  }
  std::string First() { return NameOf(servers_[0]); }
};

TEST_F(AccountsTest, ServersThatWereLostBeforeTheCallAreNamedWithTheirCauses) {
  Wait(1s);
  undialled_ = {servers_[0]};
  dispatcher().OnClosed(servers_[0], {Code::kUnavailable, "TLS: certificate verify failed"}, now_);
  EXPECT_THAT(WhyOneFails(),
              HasSubstr(Cat(First(), ": unreachable: TLS: certificate verify failed; ", NameOf(servers_[1]),
                            " and ", NameOf(servers_[2]), ": unreachable: it is gone")));
}

TEST_F(AccountsTest, ASilentServerIsToldFromOneThatIsOnlyLate) {
  EXPECT_THAT(WhyOneFails(), HasSubstr(First() + ": no reply for 12.0 ms"));
  Wait(300ms);
  EXPECT_THAT(WhyOneFails(), HasSubstr(First() + ": connected, but silent for 324.0 ms"));
}

TEST_F(AccountsTest, ALateReplyTellsASlowNetworkFromAQueue) {
  for (const auto& [waited, expected] :
       {std::pair{100us, "after 0.1 ms in its queue, which leaves 29.9 ms for the network"},
        std::pair{29'000us, "after 29.0 ms in its queue, which leaves 1.0 ms"}}) {
    waited_ = waited;
    Served(30ms);
    AnswerProbes();
    EXPECT_THAT(WhyOneFails(), HasSubstr(expected));
    AnswerAll();
    AnswerProbes();
    Wait(10s);
  }
}

TEST_F(AccountsTest, ALookupThatNeverLeftNamesTheServerWhoseQueueKeptIt) {
  Served(30ms);
  Start();
  Wait(10ms);
  EXPECT_THAT(WhyOneFails(), HasSubstr(First() + ": no reply for 22.0 ms"));
}

TEST_F(AccountsTest, AReasonThatComesAfterTheDeadlineExplainsTheNextCallAndIsThenForgotten) {
  Start();
  Wait(13ms);
  Reply(std::exchange(sent_, {}).at(0), Error(Code::kDeadlineExceeded, "shard 3 is silent"));
  EXPECT_THAT(WhyOneFails(), HasSubstr("it last said, after 13.0 ms: [shard 3 is silent]"));
  AnswerAll();
  AnswerProbes();
  Wait(3s);
  EXPECT_THAT(WhyOneFails(), HasSubstr(First() + ": no reply for 12.0 ms;"));
}

}  // namespace
}  // namespace sheaf
