// One thread's lookups, against peers that answer only when told, on a clock that moves only when told.
// Each KnownGap test pins an open bug, and fails once that is fixed.
#include "engine/batch_runner.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <numeric>
#include <set>

#include "calls/call_explainer.h"
#include "flight/descriptor_counts.h"
#include "model/caller_messages.h"
#include "model/refusals.h"
#include "view/route_maker.h"

namespace sheaf {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsSupersetOf;
using ::testing::SizeIs;
using ::testing::UnorderedElementsAre;

// Each shard has one node, whose PeerId is the shard's number. The router comes after them.
class BatchRunnerTest : public testing::Test,
                        private HedgedCaller::Transport,
                        private BatchRunner::Host,
                        private ViewSource {
 protected:
  static constexpr uint32_t kShards = 4;
  static constexpr PeerId kRouter = kShards;
  static constexpr Plan kTwoLanesAndTwoWide{.shards = kShards, .lanes = 2, .wide_shards = 2};

  struct Sent {
    PeerId peer;
    uint64_t attempt;
    Bytes payload;
  };
  struct Asked {
    std::vector<std::string> tables;
    std::vector<uint32_t> lengths;
    std::vector<uint64_t> ids;
    AnswerPtr answer;

    std::optional<Code> code() const {
      return answer ? std::optional(answer->status().code()) : std::nullopt;
    }
    bool is_marked() const { return code() == Code::kOk && answer->in_doubt(); }
    bool is_confirmed() const { return code() == Code::kOk && !answer->in_doubt(); }
  };

  ~BatchRunnerTest() override { runner_.reset(); }

  BatchRunner& runner() { return *runner_; }

  void Begin(LookupPath path, Plan plan = {.shards = kShards}, uint32_t row_bytes = 8) {
    paths_.emplace(caller_, PathChooser::Options{.path = path,
                                                 .most_connections = most_connections_,
                                                 .usual_in_process = usual_in_process_,
                                                 .most_in_process = most_in_process_,
                                                 .most_in_need = most_connections_,
                                                 .in_router = in_router_});
    currency_.emplace(in_router_);
    runner_.emplace(static_cast<BatchRunner::Host&>(*this), static_cast<ViewSource&>(*this), caller_,
                    *paths_);
    plan_ = plan;
    row_bytes_ = row_bytes;
    for (uint32_t shard = 0; shard < kShards; ++shard) view_.nodes.push_back({Cat("node-", shard), "node"});
    view_.routers = {{"router", "router"}};
    ConnectAll();
    Publish(1);
  }
  void Publish(uint64_t number) {
    const TableShape shape{row_bytes_, ElementType::kUint8};
    view_.versions.push_back({.manifest = {.number = number,
                                           .identity = {1, number},
                                           .plan = plan_,
                                           .tables = {{"laned", shape, 0, plan_.split()}, {"wide", shape}}},
                              .holders = {{0}, {1}, {2}, {3}}});
    ShowView();
  }
  void ShowView() {
    route_maker_.Update(view_, routes_);
    runner_->SetRoutes(std::make_shared<const Routes>(routes_), now_);
    Advance();
  }
  void ShowOutage(Status outage) {
    routes_.outage = std::move(outage);
    ShowView();
  }

  void CacheIdZero() {
    const Manifest& manifest = view_.versions.back().manifest;
    std::vector<HotCache::Parts> parts;
    for (const TableEntry& table : manifest.tables) {
      const auto rows = *CachedRows::Reserve(table, std::vector<uint64_t>{0});
      rows->Put(0, {RowStatus::kFound, AsBytes(std::string(row_bytes_, 'x'))});
      parts.push_back({.large = rows});
    }
    routes_.caches = {std::make_shared<HotCache>(manifest.identity, parts, 1)};
    ShowView();
  }
  void FlipACachedBitOfWide() {
    const CachedRows::Index& index = routes_.caches.front()->table(1).large;
    index.rows[size_t{index.hash.Slot(KeyOf(0, TableSalt("wide")))} * row_bytes_] ^= std::byte{1};
  }

  // It starts at the next Go().
  Asked& Ask(const std::string& table, size_t ids, Request request) {
    Asked& asked =
        asked_.emplace_back(Asked{{table}, {static_cast<uint32_t>(ids)}, std::vector<uint64_t>(ids)});
    std::iota(asked.ids.begin(), asked.ids.end(), 0);
    request.tables = asked.tables;
    request.lengths = asked.lengths;
    request.ids = asked.ids;
    PendingLookup& lookup =
        ready_.emplace_back(request, now_, [&asked](AnswerPtr answer) { asked.answer = std::move(answer); });
    lookup.if_current = true;
    return asked;
  }
  Asked& Relay100Ids(const Request& request) {
    static constexpr CallSection kOfWide{1, 100};
    Asked& asked = Ask("wide", kOfWide.count, request);
    ready_.back().relayed = true;
    ready_.back().sections = {&kOfWide, 1};
    return asked;
  }
  void Go() {
    for (PendingLookup& lookup : ready_) lookup.admitted_bytes = 1;
    runner_->Start(std::exchange(ready_, {}), now_);
    Advance();
  }
  void Wait(Duration time) {
    const Time until = now_ + time;
    for (Time next; (next = std::min(caller_.next_tick(), runner_->next_tick())) <= until; Advance())
      caller_.Tick(now_ = std::max(now_, next));
    now_ = until;
  }
  void HearViewsFor(Duration time) {
    for (const Time until = now_ + time; now_ < until; Wait(20ms))
      currency_->OnAnswer(Source::kNode, Health::kServing, now_, now_);
  }
  void Reply(const Sent& to, const Result<Bytes>& reply) {
    const Bytes payload = reply.ok() ? *reply : Bytes::Copy(AsBytes(reply.status().message()));
    Frame frame{.header = {.code = reply.status().code(), .call = to.attempt}, .payload = payload};
    frame.reason = reply.status().reason();
    if (to.peer == cut_off_) frame.health = to.peer < kRouter ? Health::kCutOff : routers_word_;
    caller_.OnReply(to.peer, std::move(frame), now_);
    Advance();
  }
  // Every call that is out, and those that follow, but for the silent peer's.
  void AnswerAll(std::optional<PeerId> silent = std::nullopt) {
    while (!sent_.empty()) {
      for (const Sent& sent : std::exchange(sent_, {})) {
        if (sent.peer != silent) Answer(sent);
      }
    }
  }
  // The routers hold their calls, as while they wait for a shard or a version.
  void HearOnlyFromNodesFor(Duration time) {
    for (const Time until = now_ + time; now_ < until; Wait(1ms)) {
      for (const Sent& sent : std::exchange(sent_, {})) {
        if (sent.peer < kRouter) Answer(sent);
      }
    }
  }
  // Each says that it is cut off, to probes too. Returns who was called.
  std::vector<PeerId> AnswerAllInDoubt(std::optional<PeerId> silent = std::nullopt) {
    std::vector<PeerId> peers;
    while (!sent_.empty()) {
      for (const Sent& sent : std::exchange(sent_, {})) {
        cut_off_ = peers.emplace_back(sent.peer);
        if (sent.peer != silent) Answer(sent);
      }
    }
    for (const Sent& probe : std::exchange(probes_, {})) {
      cut_off_ = probe.peer;
      Reply(probe, Bytes());
    }
    return peers;
  }
  // The last `lacking` IDs are marked unavailable.
  void Answer(const Sent& sent, size_t lacking = 0) {
    const ShardCallHeader call = HeaderOf(sent);
    Buffer reply(ShardReplyBytes(size_t{call.id_count} * row_bytes_, call.id_count));
    std::ranges::fill(reply.span(), static_cast<std::byte>(RowStatus::kFound));
    std::ranges::fill(reply.span().last(lacking), static_cast<std::byte>(RowStatus::kUnavailable));
    *reply.as<ShardReplyHeader>() = ShardReplyHeader::For(call, newest_told_);
    reply.as<ShardReplyHeader>()->confirmation = confirmation_;
    if (lacking > 0) reply.as<ShardReplyHeader>()->flags = ShardReplyHeader::kPartial;
    Reply(sent, std::move(reply).Freeze());
  }
  // Afresh, so that calls which the test has left unanswered are not taken for silence.
  void ConnectAll() {
    for (PeerId peer = 0; peer <= kRouter; ++peer) Connect(peer);
  }
  void Connect(PeerId peer) {
    caller_.OnConnected(peer, peer >= kRouter ? PeerKind::kRouter : PeerKind::kNode, now_);
  }
  void Disconnect(PeerId peer) { caller_.OnDisconnected(peer, {Code::kUnavailable, "reset"}, now_); }
  void DialForTheFirstTime(PeerId peer) { caller_.OnFirstDial(peer, now_); }
  void AskBrokenPeersAgain() { caller_.AskBrokenPeersAgain(now_); }
  PeerState StateOf(PeerId peer) const { return CallExplainer(caller_).ConditionOf(peer, now_).state; }
  // Of the same process. It wants every node, and has `other_files` too.
  std::unique_ptr<PathChooser> AnotherDirectClient(size_t other_files) {
    auto other = std::make_unique<PathChooser>(
        caller_, PathChooser::Options{.path = LookupPath::kDirect, .other_files = other_files});
    other->SetRoutes(std::make_shared<const Routes>(routes_));
    EXPECT_THAT(other->TakeWanted().value_or(Links::Wanted()).all, SizeIs(kShards));
    return other;
  }
  static ShardCallHeader HeaderOf(const Sent& sent) { return ShardCall::Parse(sent.payload)->header; }
  PeerId OwnLanesNode() {
    Ask("laned", 1, {.deadline = 1s});
    Go();
    const PeerId node = sent_.back().peer;
    AnswerAll();
    return node;
  }

  Time now_ = Time() + 1h;
  View view_;
  Lookups ready_;
  std::vector<Sent> sent_;
  std::vector<Sent> probes_;
  std::vector<std::vector<PeerId>> wanted_;  // each time that it changed
  std::vector<PeerId> fallbacks_;
  bool is_rationed_ = false;
  size_t most_connections_ = SIZE_MAX;
  size_t usual_in_process_ = SIZE_MAX;
  size_t most_in_process_ = SIZE_MAX;
  size_t released_ = 0;  // Each lookup counts for one byte.
  size_t burden_ = 0;
  int seeks_ = 0;
  int searches_ = 0;
  int views_asked_ = 0;
  uint64_t newest_told_ = 0;
  std::string teller_;  // the last that was asked for its view
  std::optional<Currency> currency_;
  bool others_wait_ = false;
  bool in_router_ = false;
  std::optional<PeerId> being_dialled_;
  std::optional<PeerId> cut_off_;
  Health routers_word_ = Health::kCutOff;  // if that is a router
  Confirmation confirmation_ = Confirmation::kByHealth;

 private:
  void Advance() {
    runner_->Advance(now_);
    if (const std::optional<Links::Wanted> wanted = paths_->TakeWanted()) {
      wanted_.push_back(wanted->all);
      fallbacks_ = wanted->fallbacks;
      is_rationed_ = wanted->ration.has_value();
    }
  }
  void Send(PeerId peer, uint64_t attempt, const Payload& payload) override {
    (payload.bytes.empty() ? probes_ : sent_).push_back({peer, attempt, payload.bytes});
  }
  void Reconnect(PeerId /*peer*/) override {}
  Status FailureOf(PeerId peer) const override {
    return peer == being_dialled_ ? Status() : Status(Code::kUnavailable, "it is gone");
  }
  bool IsOnItsWay(PeerId peer) const override { return peer == being_dialled_; }
  void FetchFrom(const std::string& address) override { teller_ = address; }
  void OnNewer(const std::string& address, Duration /*grace*/) override { teller_ = address; }
  void Seek() override { ++seeks_; }
  void FindNodes() override { ++searches_; }
  const Currency& currency() const override { return *currency_; }
  void Refresh() override { ++views_asked_; }
  void Sample(const PendingLookup& /*lookup*/, const VersionRoutes& /*version*/, Time /*now*/) override {}
  void Release(size_t /*thread*/, size_t bytes, size_t /*late_bytes*/) override {
    released_ += bytes;
    burden_ = 0;
  }
  void Burden(size_t /*thread*/, size_t bytes) override { burden_ += bytes; }
  SharedBudget& budget() override { return budget_; }
  void Enqueue(PendingLookup lookup) override { ready_.push_back(std::move(lookup)); }
  bool OthersWait(Time /*now*/) const override { return others_wait_; }

  SharedBudget budget_;
  Plan plan_;
  uint32_t row_bytes_ = 0;
  RouteMaker route_maker_{"", {}, 1};
  Routes routes_;
  std::deque<Asked> asked_;
  HedgedCaller::Counters counters_;
  HedgedCaller caller_{*this, /*defences=*/true, counters_};
  std::optional<PathChooser> paths_;
  std::optional<BatchRunner> runner_;
};

// Waiting for a version

TEST_F(BatchRunnerTest, LoneLookupsWakeTheirThreadOnlyForOneReplyEach) {
  Begin(LookupPath::kDirect);
  for (size_t lookups = 1; lookups <= 8; ++lookups) {
    Ask("wide", 100, {.deadline = 12ms});
    Go();
    EXPECT_EQ(runner().LastAwaited().size(), lookups);
  }
  EXPECT_EQ(runner().next_tick(), now_ + PendingBatch::kFirstReview);
  Ask("wide", 100, {.deadline = 12ms});
  Go();
  EXPECT_TRUE(runner().LastAwaited().empty());
}

TEST_F(BatchRunnerTest, OfManyLookupsThatWaitedForAVersionMostGoThroughTheQueueAgain) {
  Begin(LookupPath::kDirect, {.shards = kShards}, 1024);
  for (int i = 0; i < 64; ++i) Ask("wide", 1024, {.deadline = 1s, .min_version = 2});
  Go();
  Publish(2);
  EXPECT_THAT(ready_, SizeIs(60));
}

TEST_F(BatchRunnerTest, AnOldLookupThatIsSupersededWaitsForItsVersionUntilItsDeadline) {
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

TEST_F(BatchRunnerTest, ALookupThatOneShardHasConfirmedHeedsAnotherThatSaysItIsSuperseded) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 100, {.deadline = 1s});
  Go();
  const std::vector<Sent> calls = std::exchange(sent_, {});
  Answer(calls.front());
  Wait(2 * PendingBatch::kFirstReview);
  Reply(calls.back(), ShardCall::Parse(calls.back().payload)->SupersededReply(2));
  Publish(2);
  AnswerAll();
  ASSERT_EQ(asked.code(), Code::kOk);
  EXPECT_EQ(asked.answer->version(), 2);
}

TEST_F(BatchRunnerTest, OnlyServersThatAnswerShowThatAFloorIsNotPublished) {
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

TEST_F(BatchRunnerTest, ADozenSlowAnswersShowThatAFloorIsNotPublished) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 1, {.deadline = 60s, .min_version = 2});
  Go();
  for (int answers = 0; answers < 12; ++answers, Wait(400ms)) HearViewsFor(20ms);
  EXPECT_EQ(asked.code(), Code::kVersionUnavailable);
}

TEST_F(BatchRunnerTest, SoDoesASecondOfThem) {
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

TEST_F(BatchRunnerTest, NoPauseCountsThoughARequestWasOutMeanwhile) {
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

TEST_F(BatchRunnerTest, APauseOfTheReaderDoesNotShowThatAFloorIsNotPublished) {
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
TEST_F(BatchRunnerTest, CutOffNodesDoNotShowThatAModelHasOnlyHeldVersions) {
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

TEST_F(BatchRunnerTest, AShortWaitWithNoAnswerDoesNotShowThatAFloorIsNotPublished) {
  Begin(LookupPath::kDirect);
  for (const bool is_answered : {false, true}) {
    currency_->OnAnswer(Source::kNode, Health::kServing, is_answered ? now_ : now_ - 1ms, now_);
    const Asked& asked = Ask("wide", 1, {.deadline = 12ms, .min_version = 2});
    Go();
    Wait(20ms);
    EXPECT_EQ(asked.code(), is_answered ? Code::kVersionUnavailable : Code::kUnavailable);
  }
}

TEST_F(BatchRunnerTest, AnotherModelsVersionIsNoFloorThoughTheClientHasRaisedIt) {
  Begin(LookupPath::kDirect);
  view_.others = {2};
  Publish(3);
  const Asked& asked = Ask("wide", 1, {.deadline = 1s, .min_version = 2});
  ready_.back().request.min_version = 3;
  Go();
  EXPECT_EQ(asked.code(), Code::kInvalidArgument);
}

TEST_F(BatchRunnerTest, AFloorFromBeforeTheModelIsRefusedThoughTheLookupCameBeforeItsView) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 1, {.deadline = 1s, .min_version = 2});
  ready_.back().names_model = true;
  Go();
  view_.first = 3;
  Publish(3);
  EXPECT_EQ(asked.code(), Code::kNotFound);
}

// Sharing a batch

TEST_F(BatchRunnerTest, AnyNumberOfTheLargestLookupsCanStartTogether) {
  Begin(LookupPath::kRouters, {.shards = kShards}, kMaxRowBytes);
  for (int i = 0; i < 70; ++i) Ask("wide", kMaxAnswerBytes / kMaxRowBytes, {.deadline = 1s});
  Go();
  EXPECT_THAT(sent_, SizeIs(70 * 8));
}

TEST_F(BatchRunnerTest, ARoutersPartialReplyComesInTimeForEachLookupThatItIsFor) {
  Begin(LookupPath::kRouters);
  Ask("wide", 1, {.deadline = 1s, .allow_partial = true});
  Ask("wide", 10, {.deadline = 200ms, .allow_partial = true});
  Ask("wide", 100, {.deadline = 205ms, .allow_partial = true});
  Go();
  ASSERT_THAT(sent_, SizeIs(2));
  EXPECT_EQ(HeaderOf(sent_[1]).id_count, 110);
  EXPECT_LT(HeaderOf(sent_[1]).remaining_us, 200'000);
}

TEST_F(BatchRunnerTest, LookupsGoSeparatelyWhileARouterLacksAShard) {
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

TEST_F(BatchRunnerTest, SoDoTheyOnceItHasWaitedForASilentOneButNotIfItWasOnlyLate) {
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

TEST_F(BatchRunnerTest, ARouterSaysThatAShardIsSilentOnlyIfItsNodesHaveSaidNothingWhileOthersAnswered) {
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
    for (const Sent& probe : std::exchange(probes_, {})) Reply(probe, Bytes());
  };
  EXPECT_EQ(reason_after(answer_a_probe_too), Reason::kNone);
}

// A silent shard

TEST_F(BatchRunnerTest, ALargePartialLookupGetsAllTheRowsOfTheOtherShards) {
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

TEST_F(BatchRunnerTest, APartialLookupDoesNotWaitForAShardThatHasLongBeenSilent) {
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

TEST_F(BatchRunnerTest, APatientLookupOfASilentShardGivesWayOnlyToOthersThatWait) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 100, {.deadline = 1h});
  Go();
  AnswerAll(/*silent=*/0);
  Wait(10s);
  EXPECT_EQ(asked.code(), std::nullopt);
  others_wait_ = true;
  Wait(200ms);
  ASSERT_EQ(asked.code(), Code::kUnavailable);
  EXPECT_THAT(asked.answer->status().message(), HasSubstr("shard 0"));
}

TEST_F(BatchRunnerTest, ALookupThatAwaitsOnlyASilentShardLeavesItsRoomToOthers) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 100, {.deadline = 1s});
  Go();
  const Sent unanswered = *std::ranges::find(sent_, 0, &Sent::peer);
  AnswerAll(/*silent=*/0);
  Wait(10ms);
  EXPECT_EQ(released_, 1);
  Answer(unanswered);
  EXPECT_EQ(asked.code(), Code::kOk);
  EXPECT_EQ(released_, 1);
}

TEST_F(BatchRunnerTest, ItsCallbackIsLoadAllTheSame) {
  Begin(LookupPath::kDirect);
  Ask("wide", 100, {.deadline = 1s});
  size_t during_callback = 0;
  ready_.back().done = [&](const AnswerPtr&) { during_callback = burden_; };
  Go();
  Wait(10ms);
  ASSERT_EQ(released_, 1);
  AnswerAll();
  EXPECT_EQ(during_callback, 1);
  EXPECT_EQ(burden_, 0);
}

TEST_F(BatchRunnerTest, OneThatAwaitsABusyShardKeepsIt) {
  Begin(LookupPath::kDirect);
  Ask("wide", 100, {.deadline = 1s});
  Go();
  AnswerAll(/*silent=*/0);
  for (size_t others = 1; others <= 100; ++others, Wait(1ms)) {
    Ask("wide", 100, {.deadline = 1s});
    Go();
    AnswerAll();
    ASSERT_EQ(released_, others);
  }
}

TEST_F(BatchRunnerTest, TheMemoryOfThoseThatLeaveTheirRoomIsBoundedAndComesBack) {
  constexpr size_t kMebibyte = size_t{1} << 20;
  Begin(LookupPath::kDirect, {.shards = kShards}, 1024);
  const size_t most = SharedBudget::kAside.bytes() / kMebibyte;
  for (int round = 0; round < 2; ++round, Wait(1s)) {
    ConnectAll();
    released_ = 0;
    for (size_t i = 0; i < most + 10; ++i) {
      Ask("wide", 1024, {.deadline = 1s});
      Go();
      AnswerAll(/*silent=*/0);
    }
    Wait(100ms);
    EXPECT_EQ(released_, most);
  }
}

TEST_F(BatchRunnerTest, ALookupThatAwaitsRoutersLeavesItsRoomOnlyWhileTheClientFindsAShardSilent) {
  Begin(LookupPath::kAuto);
  const auto keep_the_router_busy_for = [&](Duration time) {
    for (const Time until = now_ + time; now_ < until; Wait(1ms)) {
      Ask("wide", 2, {.deadline = 1s});
      Go();
      Answer(Sent(sent_.back()));
      --released_;
    }
  };
  Ask("wide", 2, {.deadline = 1s});
  Go();
  ASSERT_EQ(sent_.at(0).peer, kRouter);
  keep_the_router_busy_for(50ms);
  EXPECT_EQ(released_, 0);
  Ask("wide", 1, {.deadline = 1s});
  Go();
  ASSERT_NE(sent_.back().peer, kRouter);
  keep_the_router_busy_for(200ms);
  EXPECT_EQ(released_, 2);
}

TEST_F(BatchRunnerTest, KnownGapItKeepsItsRoomAtARouterThatAwaitsASilentShardButAnswersOthers) {
  Begin(LookupPath::kRouters);
  Ask("wide", 100, {.deadline = 1s});
  Go();
  constexpr size_t kOthers = 200;
  for (size_t i = 0; i < kOthers; ++i, Wait(1ms)) {
    Ask("wide", 1, {.deadline = 1s});
    Go();
    Answer(Sent(sent_.back()));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(released_, kOthers + 1), "released_");
}

// Shard 0's node has not greeted in two seconds.
class SlowFirstDialTest : public BatchRunnerTest {
 protected:
  const Asked& AskMeanwhile(size_t ids, bool allow_partial) {
    Begin(LookupPath::kDirect, {.shards = kShards}, 256);
    DialForTheFirstTime(0);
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
  others_wait_ = true;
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
  EXPECT_EQ(released_, 1);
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

TEST_F(BatchRunnerTest, ARouterSaysThatItIsStillDiallingAShard) {
  in_router_ = true;
  Begin(LookupPath::kDirect);
  for (const bool is_dialling : {true, false}) {
    is_dialling ? DialForTheFirstTime(0) : Disconnect(0);
    const Asked& asked = Relay100Ids({.deadline = 3s});
    Go();
    HearOnlyFromNodesFor(1500ms);
    ASSERT_EQ(asked.code(), Code::kUnavailable);
    EXPECT_EQ(asked.answer->status().reason(), is_dialling ? kShardIsBeingDialled : Reason::kNone);
  }
}

TEST_F(BatchRunnerTest, ItsClientThenKeepsAskingUntilTheDeadline) {
  Begin(LookupPath::kRouters);
  for (const Reason reason : {Reason::kNone, kShardIsBeingDialled}) {
    ConnectAll();
    const Asked& asked = Ask("wide", 100, {.deadline = 3s});
    Go();
    for (int i = 0; i < 29; ++i, Wait(100ms)) {
      for (const Sent& probe : std::exchange(probes_, {})) Reply(probe, Bytes());
      for (const Sent& sent : std::exchange(sent_, {}))
        Reply(sent, Status(Code::kUnavailable, "replicas of shard 0", reason));
    }
    AnswerAll();
    EXPECT_EQ(asked.code(), reason == Reason::kNone ? Code::kUnavailable : Code::kOk);
  }
}

// A router that lacks a shard

class ThreeRoutersTest : public BatchRunnerTest {
 protected:
  static constexpr size_t kIds = 10;

  ThreeRoutersTest() {
    Begin(LookupPath::kRouters);
    view_.routers = {{"router", "router"}, {"second", "second"}, {"third", "third"}};
    ShowView();
    for (const PeerId router : {kRouter, kRouter + 1, kRouter + 2}) Connect(router);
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
  EXPECT_EQ(timing.slowest_peer, Cat("peer ", sent_[0].peer));
  EXPECT_EQ(plain.answer->timing(), nullptr);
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

TEST_F(ThreeRoutersTest, TheWholeReplyCountsThoughTheBatchHasAnsweredAnotherLookupMeanwhile) {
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

  Wait(HedgedCaller::kSilence);
  const Asked& third = AskForAnyPart();
  AnswerNext(5);
  AnswerAll();
  EXPECT_EQ(LackedBy(third), 0);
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

// A lookup of two IDs is too small to pay for direct calls.
class HalfBlindRoutersTest : public BatchRunnerTest, public testing::WithParamInterface<bool> {
 protected:
  HalfBlindRoutersTest() {
    Begin(LookupPath::kAuto);
    view_.routers = {{"router", "router"}, {"second", "second"}};
    ShowView();
    Connect(kRouter + 1);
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

TEST_P(HalfBlindRoutersTest, TheLookupAndTheNextGoToTheNodesButOnlyForAWhile) {
  const Asked& asked = AskAndBeLetDownBy(2);
  ASSERT_TRUE(CallsOnlyNodes());
  AnswerAll();
  ASSERT_EQ(asked.code(), Code::kOk);
  EXPECT_TRUE(asked.answer->complete());
  for (const Duration pause : {1s, 20s}) {
    Wait(pause);
    Ask("wide", 2, {.deadline = 3s});
    Go();
    EXPECT_EQ(CallsOnlyNodes(), pause == 1s);
    AnswerAll();
  }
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

TEST_P(HalfBlindRoutersTest, ALookupDoesNotStartAgainIfTheShardIsOutOfItsReachToo) {
  Disconnect(3);
  const Asked& asked = AskAndBeLetDownBy(2);
  EXPECT_THAT(sent_, SizeIs(0));
  EXPECT_EQ(asked.code(), GetParam() ? std::optional(Code::kOk) : std::nullopt);
}

TEST_P(HalfBlindRoutersTest, ALookupWaitsForTheFirstConnectionToTheShard) {
  Disconnect(3);
  being_dialled_ = 3;
  const Asked& asked = AskAndBeLetDownBy(2);
  EXPECT_EQ(asked.code(), std::nullopt);
  EXPECT_THAT(wanted_.back(), Contains(3));
  Connect(3);
  Wait(10ms);
  ASSERT_TRUE(CallsOnlyNodes());
  AnswerAll();
  ASSERT_EQ(asked.code(), Code::kOk);
  EXPECT_TRUE(asked.answer->complete());
}

TEST_P(HalfBlindRoutersTest, TheWaitForAConnectionEndsBeforeTheDeadline) {
  Disconnect(3);
  being_dialled_ = 3;
  const Asked& asked = AskAndBeLetDownBy(2);
  Wait(2950ms);
  EXPECT_EQ(asked.code(), GetParam() ? std::optional(Code::kOk) : std::nullopt);
}

TEST_P(HalfBlindRoutersTest, TheNodesGetTheTimeThatIsLeftWhenTheRoutersHaveWaitedInVain) {
  const Asked& asked = Ask("wide", 2, {.deadline = 3s, .allow_partial = GetParam()});
  Go();
  while (!sent_.empty() && sent_.front().peer >= kRouter)
    Reply(std::exchange(sent_, {}).at(0), Error(Code::kDeadlineExceeded, "replicas of shard 3"));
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
  Ask("wide", 2, {.deadline = 50ms});
  Go();
  EXPECT_TRUE(CallsOnlyNodes());
}

TEST_P(HalfBlindRoutersTest, NoLookupIsLostOrWaitsLongWhenTheRoutersAreTriedAgain) {
  AskAndBeLetDownBy(2);
  AnswerAll();
  for (const auto deadline : {12ms, 100ms, 3000ms}) {
    Wait(20s);
    for (const PeerId router : {kRouter, kRouter + 1}) Connect(router);
    const Asked& asked = Ask("wide", 2, {.deadline = deadline, .allow_partial = GetParam()});
    Go();
    ASSERT_FALSE(CallsOnlyNodes());
    HearOnlyFromNodesFor(std::min<Duration>(deadline * 3 / 5, HedgedCaller::kSilence + 2ms));
    ASSERT_EQ(asked.code(), Code::kOk);
    EXPECT_TRUE(asked.answer->complete());
  }
}

TEST_P(HalfBlindRoutersTest, NorIfTheyWereLeftForBeingSlowWhileTheyAwaitedTheShard) {
  for (int lookups = 0; true; ++lookups) {
    ASSERT_LT(lookups, 100);
    for (const PeerId router : {kRouter, kRouter + 1}) Connect(router);
    sent_.clear();
    Ask("wide", 2, {.deadline = 100ms});
    Go();
    if (CallsOnlyNodes()) break;
    Wait(90ms);
    for (const Sent& sent : std::exchange(sent_, {}))
      Reply(sent, Status(Code::kDeadlineExceeded, "replicas of shard 3", kShardIsSilent));
    Wait(10ms);
  }
  AnswerAll();
  Wait(40s);
  const Asked& asked = Ask("wide", 2, {.deadline = 100ms, .allow_partial = GetParam()});
  Go();
  ASSERT_FALSE(CallsOnlyNodes());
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
class RouterBehindTest : public BatchRunnerTest {
 protected:
  RouterBehindTest() { Begin(LookupPath::kAuto); }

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

TEST_F(RouterBehindTest, APatientLookupGoesToTheNodes) {
  EXPECT_EQ(AskWhileItRefuses(3s), Code::kOk);
  EXPECT_FALSE(NextLookupIsRouted());
}

TEST_F(RouterBehindTest, TheTimeForWhichItHeldTheCallCounts) {
  const Asked& asked = Ask("wide", 2, {.deadline = 1s});
  Go();
  Wait(200ms);
  for (int i = 0; i < 27; ++i) {
    for (const Sent& probe : std::exchange(probes_, {})) Reply(probe, Bytes());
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

TEST_F(RouterBehindTest, CachedLookupsGetConnectionsToNodesThatCanVouchForThem) {
  CacheIdZero();
  for (PeerId node = 0; node < kShards; ++node) Disconnect(node);
  for (const Time until = now_ + 1s; now_ < until;) AskWhileItRefuses(100ms, 1);
  EXPECT_THAT(wanted_.back(), SizeIs(kShards));
}

TEST_F(RouterBehindTest, EvenAShortLookupsRefusalMakesTheClientAskWhetherItIsBehindItself) {
  AskWhileItRefuses(12ms);
  EXPECT_GT(views_asked_, 0);
}

TEST_F(RouterBehindTest, MomentsOfLagAreNoReasonToDialTheNodes) {
  for (int moment = 0; moment < 3; ++moment) {
    for (const Time until = now_ + 500ms; now_ < until;) AskWhileItRefuses(100ms);
    EXPECT_TRUE(NextLookupIsRouted());
    Wait(1s);
  }
  EXPECT_THAT(wanted_, testing::Each(SizeIs(0)));
}

// The word that the version is current

class PartlyCachedTest : public BatchRunnerTest {
 protected:
  PartlyCachedTest() {
    Begin(LookupPath::kDirect);
    CacheIdZero();
    asked_ = &Ask("wide", 2, {.deadline = 1s, .allow_partial = true});
    Go();
  }
  auto code() const { return asked_->code(); }
  bool is_marked() const { return asked_->is_marked(); }
  void ExpectAnswer(RowStatus of_cached_id, std::byte its_bytes) {
    ASSERT_EQ(asked_->code(), Code::kOk);
    std::vector<std::byte> rows(asked_->answer->row_bytes());
    std::vector<RowStatus> statuses(2);
    ASSERT_TRUE(asked_->answer->CopyTo(rows, statuses).ok());
    EXPECT_THAT(statuses, testing::ElementsAre(of_cached_id, RowStatus::kUnavailable));
    EXPECT_EQ(rows[0], its_bytes);
  }

 private:
  const Asked* asked_ = nullptr;
};

TEST_F(PartlyCachedTest, APartHasNoCachedRowOnNobodysWord) {
  Wait(1s);
  ExpectAnswer(RowStatus::kUnavailable, std::byte{0});
  EXPECT_TRUE(is_marked()) << "its number may be an old one";
}

TEST_F(PartlyCachedTest, AnotherShardIsAskedForTheWord) {
  const PeerId silent = sent_.at(0).peer;
  Wait(250ms);
  EXPECT_NE(sent_.back().peer, silent);
  AnswerAll(silent);
  Wait(750ms);
  ExpectAnswer(RowStatus::kFound, std::byte{'x'});
  EXPECT_FALSE(is_marked());
}

TEST_F(PartlyCachedTest, ABitThatFlipsInTheCacheWhileTheLookupWaitsIsNotServed) {
  const PeerId silent = sent_.at(0).peer;
  Wait(250ms);
  FlipACachedBitOfWide();
  AnswerAll(silent);
  Wait(750ms);
  EXPECT_EQ(code(), Code::kUnavailable);
}

// Every shard is on the nodes 0 and 1. The first is cut off, and answers at once.
class CutOffNodeTest : public BatchRunnerTest {
 protected:
  CutOffNodeTest() {
    Begin(LookupPath::kDirect);
    view_.versions.back().holders.assign(kShards, {0, 1});
    ShowView();
    cut_off_ = 0;
  }
  void HearOnlyFromItFor(Duration time) {
    for (const Time until = now_ + time; now_ < until; Wait(1ms)) AnswerAll(/*silent=*/1);
  }
};

TEST_F(CutOffNodeTest, ItsWordMustDoOnlyNearEachLookupsOwnDeadline) {
  const Asked& hasty = Ask("wide", 1, {.deadline = 60ms});
  const Asked& patient = Ask("wide", 1, {.deadline = 200ms});
  Go();
  HearOnlyFromItFor(50ms);
  EXPECT_EQ(hasty.code(), std::nullopt);
  HearOnlyFromItFor(9ms);
  EXPECT_TRUE(hasty.is_marked());
  HearOnlyFromItFor(110ms);
  EXPECT_EQ(patient.code(), std::nullopt);
  HearOnlyFromItFor(20ms);
  EXPECT_TRUE(patient.is_marked());
}

TEST_F(CutOffNodeTest, ItsRowsAndTheCachesAreMarkedUnlessAnotherConfirmsTheVersion) {
  for (const bool is_cached : {false, true}) {
    if (is_cached) CacheIdZero();
    for (const bool is_alone : {true, false}) {
      Disconnect(1);
      const Asked& asked = Ask("wide", 1, {.deadline = 60ms});
      Go();
      if (!is_alone) Connect(1);
      AnswerAll();
      Wait(59ms);
      EXPECT_TRUE(is_alone ? asked.is_marked() : asked.is_confirmed()) << is_cached << is_alone;
    }
  }
}

TEST_F(BatchRunnerTest, ARoutersAnswerBringsItsOwnMarkWhateverItsHealthHasBecome) {
  Begin(LookupPath::kRouters);
  routers_word_ = Health::kInDoubt;
  const auto look_up = [&](Confirmation confirmation, std::optional<PeerId> unhealthy) -> const Asked& {
    confirmation_ = confirmation;
    cut_off_ = unhealthy;
    const Asked& asked = Ask("wide", 1, {.deadline = 1s});
    Go();
    AnswerAll();
    return asked;
  };
  EXPECT_TRUE(look_up(Confirmation::kInDoubt, std::nullopt).is_marked());
  EXPECT_TRUE(look_up(Confirmation::kByHealth, std::nullopt).is_confirmed());
  EXPECT_TRUE(look_up(Confirmation::kConfirmed, kRouter).is_confirmed());
  EXPECT_TRUE(look_up(Confirmation::kByHealth, kRouter).is_marked());
}

TEST_F(CutOffNodeTest, AnotherOverrulesItByTellingOfARemovalButNotByLackingTheCopy) {
  const auto outcome_if_refused = [&](const Status& refusal, PeerId first) {
    ConnectAll();
    Disconnect(1 - first);
    const Asked& asked = Ask("wide", 1, {.deadline = 12ms});
    Go();
    Connect(1 - first);
    for (int step = 0; step < 12; ++step, Wait(1ms)) {
      for (const Sent& sent : std::exchange(sent_, {})) sent.peer == 0 ? Answer(sent) : Reply(sent, refusal);
    }
    return asked.code();
  };
  for (const PeerId first : {0, 1}) {
    teller_.clear();
    EXPECT_EQ(outcome_if_refused({Code::kVersionUnavailable, "this node does not hold it"}, first),
              Code::kOk);
    EXPECT_EQ(outcome_if_refused(RemovedError(1), first), Code::kVersionUnavailable);
    EXPECT_EQ(teller_, "node");
  }
}

TEST_F(BatchRunnerTest, NewsOfAVersionIsPassedOnAndCostsNoFurtherCall) {
  Begin(LookupPath::kRouters);
  newest_told_ = 2;
  const Asked& asked = Ask("wide", 1, {.deadline = 12ms});
  Go();
  for (const Sent& sent : std::exchange(sent_, {})) Answer(sent);
  EXPECT_EQ(asked.code(), Code::kOk);
  EXPECT_TRUE(sent_.empty());
  EXPECT_EQ(teller_, "router");
}

TEST_F(BatchRunnerTest, ARouterThatLacksTheModelOverrulesAnotherOnlyIfItIsSoundItself) {
  Begin(LookupPath::kRouters);
  view_.routers = {{"router", "router"}, {"second", "second"}};
  ShowView();
  routers_word_ = Health::kInDoubt;
  for (const bool is_sound : {false, true}) {
    Connect(kRouter);
    Connect(kRouter + 1);
    const Asked& asked = Ask("wide", 1, {.deadline = 12ms, .allow_partial = true});
    Go();
    cut_off_ = sent_.at(0).peer;
    Answer(std::exchange(sent_, {}).at(0));
    if (!is_sound) cut_off_ = sent_.at(0).peer;
    Reply(std::exchange(sent_, {}).at(0), UnservedModelError());
    Wait(12ms);
    sent_.clear();
    EXPECT_EQ(asked.code(), is_sound ? Code::kVersionUnavailable : Code::kOk);
  }
}

TEST_F(CutOffNodeTest, ItsWordWillNotDoIfAnotherRefusesTheQuestionForALimitOrOverload) {
  for (const Status& refusal : {OverLimitError("ranker", 10), Status(Code::kOverloaded, "too much work")}) {
    Disconnect(1);
    const Asked& asked = Ask("wide", 1, {.deadline = 1s});
    Go();
    Connect(1);
    Answer(std::exchange(sent_, {}).at(0));
    while (!sent_.empty()) Reply(std::exchange(sent_, {}).at(0), refusal);
    EXPECT_EQ(asked.code(), Code::kOverloaded);
  }
}

TEST_F(CutOffNodeTest, ASnapshotAsksAHealthyOneWhetherItsVersionWasRemoved) {
  const auto read_from_it = [&]() -> const Asked& {
    Disconnect(1);
    const Asked& asked = Ask("wide", 1, {.deadline = 12ms});
    ready_.back().if_current = false;
    Go();
    Connect(1);
    Answer(std::exchange(sent_, {}).at(0));
    return asked;
  };
  const Asked& retained = read_from_it();
  ASSERT_EQ(retained.code(), std::nullopt);
  AnswerAll();
  EXPECT_TRUE(retained.is_confirmed());
  for (const Status& refusal : {RemovedError(1), RetiredError(1, 2)}) {
    const Asked& removed = read_from_it();
    for (int step = 0; step < 12; ++step, Wait(1ms)) {
      for (const Sent& sent : std::exchange(sent_, {})) Reply(sent, refusal);
    }
    EXPECT_EQ(removed.code(), Code::kVersionUnavailable) << refusal.message();
  }
}

TEST_F(CutOffNodeTest, ASnapshotAlsoAsksOneThatSaidSoOnlyEarlier) {
  Ask("wide", 1, {.deadline = 1s});
  Go();
  AnswerAllInDoubt();
  Wait(300ms);
  Ask("wide", 1, {.deadline = 1s});
  ready_.back().if_current = false;
  Go();
  EXPECT_THAT(AnswerAllInDoubt(), UnorderedElementsAre(0, 1));
}

TEST_F(CutOffNodeTest, ASnapshotAsksAnotherThatIsCutOffTooOnlyOnceAndIsMarked) {
  Ask("wide", 1, {.deadline = 1s});
  Go();
  AnswerAllInDoubt();
  for (const size_t called : {2, 1}) {
    const Asked& asked = Ask("wide", 1, {.deadline = 1s});
    ready_.back().if_current = false;
    Go();
    EXPECT_THAT(AnswerAllInDoubt(), SizeIs(called));
    EXPECT_TRUE(asked.is_marked());
  }
}

TEST_F(CutOffNodeTest, AnotherThatSaidSoOnlyEarlierIsAskedAgain) {
  const auto look_up = [&] {
    const Asked& asked = Ask("wide", 1, {.deadline = 1s});
    Go();
    std::vector<PeerId> peers = AnswerAllInDoubt();
    EXPECT_EQ(asked.code(), Code::kOk);
    return peers;
  };
  EXPECT_THAT(look_up(), UnorderedElementsAre(0, 1));
  EXPECT_THAT(look_up(), SizeIs(1)) << "the other's word is fresh";
  Wait(300ms);
  EXPECT_THAT(look_up(), UnorderedElementsAre(0, 1));
}

TEST_F(CutOffNodeTest, AnotherThatHasOnlyJustMendedIsNotAskedSoTheAnswerIsMarked) {
  Ask("wide", 1, {.deadline = 1s});
  Go();
  ASSERT_THAT(AnswerAllInDoubt(), UnorderedElementsAre(0, 1));
  Wait(200ms);
  const Asked& asked = Ask("wide", 1, {.deadline = 1s});
  Go();
  const Sent first = std::exchange(sent_, {}).at(0);
  cut_off_ = first.peer;
  Answer(first);
  EXPECT_THAT(sent_, SizeIs(0));
  EXPECT_TRUE(asked.is_marked()) << "on the word of the one that is still cut off";
}

TEST_F(CutOffNodeTest, ItsLastWordStaysInTheMetricsOnlyUntilTheyAreRead) {
  Ask("wide", 1, {.deadline = 1s});
  Go();
  ASSERT_THAT(AnswerAllInDoubt(), UnorderedElementsAre(0, 1));
  // The first choice mends a minute before the other.
  for (int minute = 0; minute < 10; ++minute, Wait(1min), cut_off_.reset()) {
    Ask("wide", 1, {.deadline = 1s});
    Go();
    AnswerAll();
    for (const Sent& probe : std::exchange(probes_, {})) Reply(probe, Bytes());
  }
  EXPECT_THAT((std::array{StateOf(0), StateOf(1)}),
              UnorderedElementsAre(PeerState::kServing, PeerState::kUnhealthy));
  AskBrokenPeersAgain();
  ASSERT_THAT(probes_, SizeIs(1));
  Reply(std::exchange(probes_, {}).front(), Bytes());
  EXPECT_THAT((std::array{StateOf(0), StateOf(1)}), testing::Each(PeerState::kServing));
}

TEST_F(BatchRunnerTest, ACachedLookupFindsTheLoneSurvivorWhicheverThatIs) {
  Begin(LookupPath::kAuto);
  CacheIdZero();
  for (PeerId survivor = 0; survivor <= kRouter; ++survivor) {
    for (PeerId peer = 0; peer <= kRouter; ++peer) Disconnect(peer);
    Connect(survivor);
    // The first reply tells the caller that the survivor is cut off.
    for (int lookup = 0; lookup < 2; ++lookup) {
      const Asked& asked = Ask("wide", 1, {.deadline = 12ms});
      Go();
      // Only what was sent at once is answered, and only after the batch has been reviewed.
      const std::vector<Sent> first = sent_;
      Wait(6ms);
      cut_off_ = survivor;
      for (const Sent& sent : first) Answer(sent);
      Wait(6ms);
      AnswerAllInDoubt();
      EXPECT_EQ(asked.code(), Code::kOk) << survivor;
    }
  }
}

TEST_F(BatchRunnerTest, ACachedLookupAsksOneRouterAfterAnotherWhileTheyDoubt) {
  Begin(LookupPath::kRouters);
  view_.routers = {{"router", "router"}, {"second", "second"}, {"third", "third"}};
  Connect(kRouter + 1);
  being_dialled_ = kRouter + 2;
  CacheIdZero();
  const Asked& asked = Ask("wide", 1, {.deadline = 1s});
  Go();
  EXPECT_THAT(AnswerAllInDoubt(), UnorderedElementsAre(kRouter, kRouter + 1));
  Wait(10ms);
  Connect(kRouter + 2);
  EXPECT_THAT(AnswerAllInDoubt(), UnorderedElementsAre(kRouter + 2));
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_F(BatchRunnerTest, RoutersAndNodesAreAskedForSecondOpinionsTogether) {
  Begin(LookupPath::kAuto);
  view_.routers = {{"router", "router"}, {"second", "second"}, {"third", "third"}};
  Connect(kRouter + 1);
  Connect(kRouter + 2);
  CacheIdZero();
  Ask("wide", 1, {.deadline = 1s});
  Go();
  cut_off_ = sent_.at(0).peer;
  Answer(std::exchange(sent_, {}).at(0));
  std::string kinds;
  for (const Sent& sent : sent_) kinds += sent.peer < kRouter ? 'n' : 'r';
  EXPECT_EQ(kinds, "rrnn");
  EXPECT_THAT(AnswerAllInDoubt(), SizeIs(2 + kShards));
}

// Its lease holds, and it has ID 0 in its cache.
class LeasedRouterTest : public BatchRunnerTest {
 protected:
  LeasedRouterTest() {
    in_router_ = true;
    Begin(LookupPath::kDirect);
    CacheIdZero();
  }
  const Asked& AskForIdZero(uint64_t version = 0) {
    const Asked& asked = Ask("wide", 1, {.deadline = 1s});
    ready_.back().if_current = false;
    ready_.back().exact.number = version;
    Go();
    return asked;
  }
};

TEST_F(LeasedRouterTest, ItGivesCachedRowsOnlyWhileItIsConnectedToSomeNode) {
  const auto is_confirmed = [&] {
    const Asked& asked = AskForIdZero();
    AnswerAll();
    return asked.is_confirmed();
  };
  for (PeerId peer = 1; peer <= kRouter; ++peer) Disconnect(peer);
  EXPECT_TRUE(is_confirmed());
  Disconnect(0);
  const Asked& asked = AskForIdZero();
  Wait(1s);
  EXPECT_EQ(asked.code(), Code::kUnavailable);
  Connect(0);
  EXPECT_TRUE(is_confirmed());
}

TEST_F(LeasedRouterTest, NorDoesItGiveThemOnceEveryNodeHasFallenSilent) {
  const Asked& asked = AskForIdZero();
  Wait(1s);
  EXPECT_EQ(asked.code(), Code::kDeadlineExceeded);
}

TEST_F(LeasedRouterTest, AnyNodesReplyWillDoWhateverItsHealthAndASilentOneIsPassedOver) {
  const Asked& asked = AskForIdZero();
  const PeerId silent = sent_.at(0).peer;
  Wait(250ms);
  AnswerAllInDoubt(silent);
  EXPECT_TRUE(asked.is_confirmed());
}

// That node's view may have brought the version back after a discard.
TEST_F(LeasedRouterTest, ItDoesNotVouchForAHeldVersionThatOnlyACutOffNodeHas) {
  VersionView& held = view_.held.emplace_back(view_.versions.back());
  held.manifest.number = 2;
  held.manifest.identity = {1, 2};
  held.manifest.held = true;
  ShowView();
  const Asked& sound = AskForIdZero(2);
  AnswerAll();
  EXPECT_TRUE(sound.is_confirmed());

  const Asked& doubted = AskForIdZero(2);
  AnswerAllInDoubt();
  EXPECT_TRUE(doubted.is_marked());
}

TEST_F(BatchRunnerTest, KnownGapTheFirstLookupOfAVersionThatNoRouterHasHeardOfFails) {
  Begin(LookupPath::kAuto);
  Publish(2);
  const Asked& asked = Ask("wide", 2, {.deadline = 100ms});
  Go();
  ASSERT_EQ(sent_.at(0).peer, kRouter);
  HearOnlyFromNodesFor(100ms);
  EXPECT_EQ(asked.code(), Code::kDeadlineExceeded);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(asked.code(), Code::kOk), "asked.code()");
}

TEST_F(BatchRunnerTest, SilentNodesDoNotKeepTheRoutersFromTheirTurn) {
  Begin(LookupPath::kAuto);
  view_.routers = {{"router", "router"}, {"second", "second"}};
  Connect(kRouter + 1);
  CacheIdZero();
  Ask("wide", 1, {.deadline = 100ms});
  Go();
  ASSERT_THAT(sent_, SizeIs(1));
  cut_off_ = sent_[0].peer;
  Answer(std::exchange(sent_, {})[0]);
  Wait(50ms);
  EXPECT_TRUE(std::ranges::any_of(sent_, [](const Sent& sent) { return sent.peer >= kRouter; }));
}

TEST_F(BatchRunnerTest, NoSecondOpinionIsAwaitedFromARouterThatTellsAProbeThatItIsStillCutOff) {
  Begin(LookupPath::kAuto);
  Ask("wide", 1, {.deadline = 1s});
  Go();
  AnswerAllInDoubt();
  Wait(300ms);
  const Asked& asked = Ask("wide", 1, {.deadline = 1s});
  Go();
  EXPECT_THAT(AnswerAllInDoubt(/*silent=*/kRouter), Contains(kRouter));
  Wait(200ms);
  AnswerAllInDoubt(/*silent=*/kRouter);
  EXPECT_EQ(asked.code(), Code::kOk);
}

class RefusedOpinionTest : public BatchRunnerTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(SnapshotOrCurrent, RefusedOpinionTest, testing::Bool());

TEST_P(RefusedOpinionTest, ARouterThatShedsAQuestionLateFailsTheLookupUnlessItIsInDoubtItself) {
  Begin(LookupPath::kAuto);
  routers_word_ = Health::kInDoubt;
  const auto outcome = [&](const Status& refusal, bool is_in_doubt) {
    ConnectAll();
    Disconnect(kRouter);
    const Asked& asked = Ask("wide", 1, {.deadline = 30ms});
    ready_.back().if_current = GetParam();
    Go();
    Connect(kRouter);
    cut_off_ = sent_.at(0).peer;
    Answer(std::exchange(sent_, {}).at(0));
    const Sent question = sent_.at(0);
    sent_.erase(sent_.begin());
    EXPECT_EQ(question.peer, kRouter);
    for (int step = 0; step < 20; ++step, Wait(1ms)) AnswerAllInDoubt();
    cut_off_ = is_in_doubt ? kRouter : 0;
    Reply(question, refusal);
    AnswerAllInDoubt();
    return asked.code();
  };
  EXPECT_EQ(outcome({Code::kOverloaded, "too much work"}, true), Code::kOk);
  EXPECT_EQ(outcome({Code::kOverloaded, "too much work"}, false), Code::kOverloaded);
  EXPECT_EQ(outcome(OverLimitError("ranker", 0), true), Code::kOverloaded);
}

TEST_F(BatchRunnerTest, AShardThatShedItsCallIsStillAskedForASecondOpinion) {
  Begin(LookupPath::kDirect);
  cut_off_ = 0;
  for (const bool is_reversed : {false, true}) {
    for (const Status& refusal : {OverLimitError("ranker", 10), Status(Code::kOverloaded, "too much work")}) {
      ConnectAll();
      const Asked& asked = Ask("wide", 100, {.deadline = 100ms, .allow_partial = true});
      Go();
      if (is_reversed) std::ranges::reverse(sent_);
      for (const Sent& sent : std::exchange(sent_, {})) sent.peer == 0 ? Answer(sent) : Reply(sent, refusal);
      ASSERT_EQ(asked.code(), std::nullopt);
      const Sent question = std::exchange(sent_, {}).at(0);
      Reply(question, ShardCall::Parse(question.payload)->SupersededReply(2));
      Wait(10s);
      ASSERT_TRUE(asked.answer);
      EXPECT_THAT(asked.answer->status().message(), HasSubstr("version 2 is new"));
    }
  }
}

TEST_P(RefusedOpinionTest, AnUnhealthyNodeThatLacksItsCopyHoldsUpNoOtherShardsLookup) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 1, {.deadline = 1s});
  ready_.back().if_current = GetParam();
  Go();
  cut_off_ = sent_.at(0).peer;
  Answer(std::exchange(sent_, {}).at(0));
  cut_off_ = sent_.at(0).peer;
  const Sent question = sent_.at(0);
  sent_.erase(sent_.begin());
  Reply(question, Status(Code::kVersionUnavailable, "this node does not hold it"));
  Wait(5ms);
  EXPECT_EQ(asked.code(), std::nullopt);
  EXPECT_THAT(AnswerAllInDoubt(), SizeIs(kShards - 2));
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_F(BatchRunnerTest, NorDoesItHoldUpACachedLookupThatAsksItFirst) {
  Begin(LookupPath::kDirect);
  CacheIdZero();
  const Asked& asked = Ask("wide", 1, {.deadline = 1s});
  Go();
  cut_off_ = sent_.at(0).peer;
  const auto run = [&](Duration time) {
    for (const Time until = now_ + time; now_ < until; Wait(1ms)) {
      for (const Sent& sent : std::exchange(sent_, {}))
        sent.peer == cut_off_ ? Reply(sent, Status(Code::kVersionUnavailable, "not held")) : Answer(sent);
    }
  };
  run(2 * PendingBatch::kFirstReview);
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_F(BatchRunnerTest, ALookupAwaitsTheOpinionOfAShardThatItsBatchCalls) {
  Begin(LookupPath::kDirect);
  Ask("wide", 1, {.deadline = 1s});
  Go();
  const PeerId holder = sent_.at(0).peer;
  AnswerAll();
  cut_off_ = holder;
  const Asked& narrow = Ask("wide", 1, {.deadline = 1s});
  Ask("wide", 100, {.deadline = 1s});
  Go();
  const std::vector<Sent> calls = std::exchange(sent_, {});
  Answer(*std::ranges::find(calls, holder, &Sent::peer));
  Wait(10ms);
  EXPECT_EQ(narrow.code(), std::nullopt);
  Answer(*std::ranges::find(calls, (holder + 1) % kShards, &Sent::peer));
  Wait(20ms);
  EXPECT_EQ(narrow.code(), Code::kOk);
}

TEST_F(BatchRunnerTest, ASnapshotDoesNotAwaitSuchAShardIfThatIsCutOffToo) {
  Begin(LookupPath::kDirect);
  const auto ask = [&](size_t ids) -> const Asked& {
    const Asked& asked = Ask("wide", ids, {.deadline = 1s});
    ready_.back().if_current = false;
    return asked;
  };
  ask(1);
  Go();
  const PeerId holder = AnswerAllInDoubt().at(0);
  cut_off_ = holder;
  const Asked& narrow = ask(1);
  ask(100);
  Go();
  Answer(Sent(*std::ranges::find(sent_, holder, &Sent::peer)));
  Wait(10ms);
  EXPECT_EQ(narrow.code(), Code::kOk);
}

TEST_F(BatchRunnerTest, ARouterInDoubtThatNeverServedTheModelLeavesItsDroppedRowsMarked) {
  Begin(LookupPath::kRouters);
  view_.routers = {{"router", "router"}, {"second", "second"}};
  ShowView();
  Connect(kRouter + 1);
  routers_word_ = Health::kInDoubt;
  const Asked& asked = Ask("wide", 1, {.deadline = 3s});
  Go();
  cut_off_ = sent_.at(0).peer;
  Answer(std::exchange(sent_, {}).at(0));
  cut_off_ = sent_.at(0).peer;
  Reply(std::exchange(sent_, {}).at(0), UnservedModelError());
  Wait(5ms);
  EXPECT_TRUE(asked.is_marked()) << "with the rows of the router that missed the drop";
}

TEST_F(BatchRunnerTest, AfterItsOnlyRoutersDoubtALookupWaitsForANodeThatIsBeingDialled) {
  Begin(LookupPath::kAuto);
  for (PeerId node = 0; node < kShards; ++node) Disconnect(node);
  being_dialled_ = 2;
  const Asked& asked = Ask("wide", 1, {.deadline = 1s});
  Go();
  EXPECT_THAT(AnswerAllInDoubt(), UnorderedElementsAre(kRouter));
  EXPECT_THAT(wanted_.back(), Contains(2));
  Wait(10ms);
  Connect(2);
  EXPECT_EQ(asked.code(), std::nullopt);
  AnswerAll();
  EXPECT_TRUE(asked.is_confirmed());
}

// Every node, or else every router, has long said that it may be stale. One of them may know of version 2.
class AllInDoubtTest : public BatchRunnerTest, public testing::WithParamInterface<LookupPath> {
 protected:
  AllInDoubtTest() {
    Begin(GetParam());
    view_.routers = {{"router", "router"}, {"second", "second"}, {"third", "third"}, {"fourth", "fourth"}};
    ShowView();
    routers_word_ = Health::kInDoubt;
    std::iota(servers_.begin(), servers_.end(), GetParam() == LookupPath::kDirect ? 0 : kRouter);
    for (const PeerId server : servers_) Connect(server);
    HearAllAndFallQuiet();
  }
  void HearAllAndFallQuiet() {
    LookUp();
    while (!sent_.empty() || !probes_.empty()) RoundTrip();
    Wait(2s);
  }
  const Asked& LookUp() {
    const Asked& asked = Ask("wide", 1, {.deadline = 100ms});
    Go();
    return asked;
  }
  // Probes are answered first, and then the calls from last to first.
  void RoundTrip(std::optional<PeerId> knows_better = std::nullopt) {
    std::vector<Sent> out = std::exchange(sent_, {});
    std::ranges::move(std::exchange(probes_, {}), std::back_inserter(out));
    std::ranges::reverse(out);
    for (const Sent& sent : out) {
      cut_off_ = sent.peer;
      if (sent.payload.empty()) {
        Reply(sent, Bytes());
      } else if (sent.peer == knows_better) {
        !refusal_.ok() ? Reply(sent, refusal_)
                       : Reply(sent, ShardCall::Parse(sent.payload)->SupersededReply(2));
      } else {
        Answer(sent);
      }
    }
  }
  void ExpectToLearnFrom(PeerId server) {
    const Asked& asked = LookUp();
    while (!sent_.empty() || !probes_.empty()) RoundTrip(server);
    Wait(100ms);
    ASSERT_TRUE(asked.answer);
    EXPECT_THAT(asked.answer->status().message(),
                HasSubstr(refusal_.ok() ? "version 2 is new" : refusal_.message()))
        << server;
  }

  std::array<PeerId, kShards> servers_{};
  Status refusal_;  // what the one says instead
};

INSTANTIATE_TEST_SUITE_P(, AllInDoubtTest, testing::Values(LookupPath::kDirect, LookupPath::kRouters));

TEST_P(AllInDoubtTest, EachLookupHearsTheOneThatKnowsBetterWhicheverThatIs) {
  for (const PeerId server : servers_) {
    ExpectToLearnFrom(server);
    ExpectToLearnFrom(server);
    HearAllAndFallQuiet();
  }
}

TEST_P(AllInDoubtTest, OrTheOneThatKnowsOfARemoval) {
  refusal_ = RemovedError(1);
  for (const PeerId server : servers_) {
    ExpectToLearnFrom(server);
    HearAllAndFallQuiet();
  }
}

TEST_P(AllInDoubtTest, ARefusalForALimitIsNoOpinion) {
  refusal_ = OverLimitError("ranker", 10);
  for (const PeerId server : servers_) {
    ExpectToLearnFrom(server);
    HearAllAndFallQuiet();
  }
}

TEST_P(AllInDoubtTest, AReplyForASnapshotIsNoOpinion) {
  for (const PeerId server : servers_) {
    for (size_t turn = 0; turn < servers_.size(); ++turn) {
      Ask("wide", 100, {.deadline = 100ms});
      ready_.back().if_current = false;
      Go();
      RoundTrip();
    }
    ExpectToLearnFrom(server);
    HearAllAndFallQuiet();
  }
}

TEST_P(AllInDoubtTest, TheyAreAskedAllAtOnceAndThenLeftAlone) {
  const Asked& first = LookUp();
  RoundTrip();
  RoundTrip();
  EXPECT_EQ(first.code(), Code::kOk);
  const Asked& second = LookUp();
  RoundTrip();
  EXPECT_EQ(second.code(), Code::kOk);
  EXPECT_THAT(sent_, SizeIs(0));
}

// The only router has doubted a lookup, and node 2 is being dialled for a second opinion.
class DialledOpinionTest : public BatchRunnerTest {
 protected:
  const Asked& AskAndBeDoubted(Request request) {
    Begin(LookupPath::kAuto);
    for (PeerId node = 0; node < kShards; ++node) Disconnect(node);
    being_dialled_ = 2;
    const Asked& asked = Ask("wide", 1, request);
    Go();
    AnswerAllInDoubt();
    DialForTheFirstTime(2);
    return asked;
  }
};

TEST_F(DialledOpinionTest, ALookupWithNoTimeForTheHandshakeFails) {
  const Asked& asked = AskAndBeDoubted({.deadline = 12ms});
  Wait(12ms);
  EXPECT_EQ(asked.code(), Code::kDeadlineExceeded);
}

TEST_F(DialledOpinionTest, SoDoesAPartialOneWithNoTimeLeftForTheReply) {
  const Asked& asked = AskAndBeDoubted({.deadline = 12ms, .allow_partial = true});
  Wait(5ms);
  Connect(2);
  Wait(7ms);
  EXPECT_EQ(asked.code(), Code::kDeadlineExceeded);
}

TEST_F(DialledOpinionTest, AndOneWhoseDoubtComesTooLateForAQuestion) {
  Begin(LookupPath::kAuto);
  const Asked& asked = Ask("wide", 1, {.deadline = 12ms});
  Go();
  now_ += 12ms;
  AnswerAllInDoubt();
  EXPECT_EQ(asked.code(), Code::kDeadlineExceeded);
}

TEST_F(DialledOpinionTest, AndAPartialOneThatHasOnlySomeOfItsRows) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 100, {.deadline = 12ms, .allow_partial = true});
  Go();
  now_ += 12ms;
  AnswerAllInDoubt(/*silent=*/2);
  EXPECT_EQ(asked.code(), Code::kDeadlineExceeded);
}

TEST_F(DialledOpinionTest, ADoubtCountsFromItsArrivalThoughAnotherCallIsStillOut) {
  Begin(LookupPath::kDirect);
  const Asked& asked = Ask("wide", 100, {.deadline = 4ms, .allow_partial = true});
  Go();
  AnswerAllInDoubt(/*silent=*/2);
  now_ += 4ms;
  Wait(0ms);
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_F(DialledOpinionTest, TheDoubtedWordWillDoOnceTheDialHasFailed) {
  const Asked& asked = AskAndBeDoubted({.deadline = 100ms});
  Disconnect(2);
  Wait(99ms);
  EXPECT_TRUE(asked.is_marked());
}

TEST_F(DialledOpinionTest, OrTheNodeDoubtsToo) {
  const Asked& asked = AskAndBeDoubted({.deadline = 100ms});
  Connect(2);
  AnswerAllInDoubt();
  EXPECT_TRUE(asked.is_marked());
}

// The first node to greet is the nearest, and so may be cut off with the router.
TEST_F(DialledOpinionTest, ButNotWhileAnotherIsStillBeingDialled) {
  const Asked& asked = AskAndBeDoubted({.deadline = 12ms});
  Connect(1);
  for (int i = 0; i < 12; ++i, Wait(1ms)) AnswerAllInDoubt();
  EXPECT_EQ(asked.code(), Code::kDeadlineExceeded);
}

// So far, this is the same run.
TEST_F(DialledOpinionTest, KnownGapThoughThatOneIsPausedAndWillNeverGreet) {
  const Asked& asked = AskAndBeDoubted({.deadline = 100ms});
  Connect(1);
  for (int i = 0; i < 100; ++i, Wait(1ms)) AnswerAllInDoubt();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(asked.is_marked()), "is_marked");
}

TEST_F(DialledOpinionTest, ItWillDoOnceTheDialHasMetWithSilence) {
  AskAndBeDoubted({.deadline = 12ms});
  Wait(HedgedCaller::kSilence);
  const Asked& later = Ask("wide", 1, {.deadline = 100ms});
  Go();
  AnswerAllInDoubt();
  Wait(99ms);
  EXPECT_TRUE(later.is_marked());
}

TEST_F(CutOffNodeTest, AQuestionDoesNotWaitForOneThatHasDoubtedAlready) {
  CacheIdZero();
  const Asked& asked = Ask("wide", 1, {.deadline = 1s});
  Go();
  Wait(100ms);
  ASSERT_THAT(sent_, SizeIs(2)) << "both are being asked";
  const Sent first = sent_[0];
  cut_off_ = first.peer;
  Answer(first);
  Wait(100ms);
  EXPECT_EQ(asked.code(), std::nullopt);
  AnswerAllInDoubt(/*silent=*/first.peer);
  EXPECT_TRUE(asked.is_marked());
}

TEST_F(CutOffNodeTest, LookupsShareASecondOpinionOnlyIfItWasAskedForAfterTheyBegan) {
  const auto start = [&]() -> const Asked& {
    const Asked& asked = Ask("wide", 1, {.deadline = 1s});
    Go();
    return asked;
  };
  Disconnect(1);
  const Asked& first = start();
  const Asked& second = start();
  Connect(1);
  for (const Sent& call : std::exchange(sent_, {})) Answer(call);
  ASSERT_THAT(sent_, SizeIs(1));
  const Sent question = std::exchange(sent_, {}).at(0);
  const Asked& later = start();
  HearOnlyFromItFor(20ms);
  Answer(question);
  for (const Asked* asked : {&first, &second}) {
    EXPECT_EQ(asked->code(), Code::kOk);
    EXPECT_FALSE(asked->is_marked());
  }
  EXPECT_EQ(later.code(), std::nullopt);
  AnswerAllInDoubt();
  EXPECT_TRUE(later.is_marked());
}

TEST_F(CutOffNodeTest, ItsReplyToAHedgeDoesNotEndAQuestion) {
  Disconnect(1);
  const Asked& asked = Ask("wide", 1, {.deadline = 1s});
  Go();
  Connect(1);
  Answer(std::exchange(sent_, {}).at(0));
  const Sent question = std::exchange(sent_, {}).at(0);
  ASSERT_EQ(question.peer, 1);
  HearOnlyFromItFor(100ms);
  EXPECT_EQ(asked.code(), std::nullopt);
  Answer(question);
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_F(BatchRunnerTest, ACallerThatNamesADroppedModelIsToldToRetrySinceItMayHaveASuccessor) {
  Begin(LookupPath::kDirect);
  const Asked& bound = Ask("wide", 1, {.deadline = 1s});
  const Asked& named = Ask("wide", 1, {.deadline = 1s});
  ready_.back().names_model = true;
  Go();
  ShowOutage({Code::kNotFound, "the model was dropped"});
  EXPECT_EQ(bound.code(), Code::kNotFound);
  EXPECT_EQ(named.code(), Code::kUnavailable);
}

// Holders that change

// A lookup's shard has left the only holder that the view shows.
class MovedShardTest : public BatchRunnerTest {
 protected:
  const Asked& AskAndBeRefused(std::chrono::microseconds deadline) {
    Begin(LookupPath::kDirect);
    const Asked& asked = Ask("wide", 1, {.deadline = deadline});
    Go();
    const Sent first = std::exchange(sent_, {}).at(0);
    old_holder_ = first.peer;
    Reply(first, Error(Code::kVersionUnavailable, "not held"));
    return asked;
  }
  void ShowTheNewHolder() {
    view_.versions[0].holders[old_holder_] = {(old_holder_ + 1) % kShards};
    ShowView();
  }

  PeerId old_holder_ = 0;
};

TEST_F(MovedShardTest, ALookupFollowsItToNewHolders) {
  const Asked& asked = AskAndBeRefused(1s);
  ShowTheNewHolder();
  Wait(50ms);
  AnswerAll(/*silent=*/old_holder_);
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_F(MovedShardTest, ItDoesSoTheMomentThatTheViewShowsThem) {
  const Asked& asked = AskAndBeRefused(30ms);
  Wait(11ms);
  ShowTheNewHolder();
  AnswerAll(/*silent=*/old_holder_);
  EXPECT_EQ(asked.code(), Code::kOk);
}

// As after a pause in which all of the shard's replicas were drained.
TEST_F(MovedShardTest, KnownGapAShortLookupGivesUpBeforeItLearnsOfNewHolders) {
  const Asked& asked = AskAndBeRefused(30ms);
  Wait(19ms);
  EXPECT_EQ(asked.code(), Code::kUnavailable);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(asked.answer), "asked.answer");
}

TEST_F(BatchRunnerTest, ALookupFollowsTheRoutersToNewAddresses) {
  Begin(LookupPath::kRouters);
  Disconnect(kRouter);
  const Asked& asked = Ask("wide", 1, {.deadline = 20s});
  Go();
  Wait(100ms);
  view_.routers = {{"router", "elsewhere"}};
  ShowView();
  Connect(kRouter + 1);
  Wait(1s);
  AnswerAll();
  EXPECT_EQ(asked.code(), Code::kOk);
}

TEST_F(BatchRunnerTest, ARouterIsAskedWhenTheOnlyHolderInReachLacksTheRows) {
  Begin(LookupPath::kAuto);
  Ask("wide", 1, {.deadline = 1s});
  Go();
  const Sent first = std::exchange(sent_, {}).at(0);
  ASSERT_NE(first.peer, kRouter);
  Reply(first, Error(Code::kVersionUnavailable, "not held"));
  ASSERT_THAT(sent_, SizeIs(1));
  EXPECT_EQ(sent_[0].peer, kRouter);
}

TEST_F(BatchRunnerTest, AnyOfManyRoutersIsALastResortThoughItIsInDoubt) {
  constexpr PeerId kRouters = 6;
  Begin(LookupPath::kAuto);
  for (PeerId i = 1; i < kRouters; ++i) view_.routers.push_back({Cat("router-", i), Cat("router-", i)});
  ShowView();
  routers_word_ = Health::kInDoubt;
  for (PeerId survivor = kRouter; survivor < kRouter + kRouters; ++survivor) {
    for (PeerId peer = 0; peer < kRouter + kRouters; ++peer) Disconnect(peer);
    Connect(survivor);
    // The first reply tells the caller that the survivor is in doubt.
    for (int lookup = 0; lookup < 2; ++lookup) {
      const Asked& asked = Ask("wide", 2, {.deadline = 1s});
      Go();
      AnswerAllInDoubt();
      EXPECT_TRUE(asked.is_marked()) << survivor;
    }
  }
}

// Lanes

TEST_F(BatchRunnerTest, ADeadWideShardIsNoReasonToLeaveTheLane) {
  Begin(LookupPath::kDirect, kTwoLanesAndTwoWide);
  const PeerId own = OwnLanesNode();
  const Asked& asked = Ask("wide", 1, {.deadline = 100ms});
  Go();
  Disconnect(std::exchange(sent_, {}).at(0).peer);
  Wait(100ms);
  EXPECT_EQ(asked.code(), Code::kUnavailable);
  EXPECT_EQ(OwnLanesNode(), own);
}

TEST_F(BatchRunnerTest, NorIsTheRefusalOfAVersionThatHasJustGone) {
  Begin(LookupPath::kDirect, kTwoLanesAndTwoWide);
  Publish(2);
  const PeerId own = OwnLanesNode();
  const Asked& asked = Ask("laned", 1, {.deadline = 30ms});
  ready_.back().exact.number = 1;
  Go();
  Reply(std::exchange(sent_, {}).at(0), Error(Code::kVersionUnavailable, "not held"));
  Wait(30ms);
  EXPECT_NE(asked.code(), std::nullopt);
  EXPECT_EQ(OwnLanesNode(), own);
}

TEST_F(BatchRunnerTest, AFewLookupsOfLargeCallsAreReasonToDialTheShards) {
  Begin(LookupPath::kAuto, {.shards = kShards}, /*row_bytes=*/64);
  for (int i = 0; i < 4; ++i) {
    EXPECT_THAT(wanted_.back(), SizeIs(0));
    Ask("wide", 4000, {.deadline = 1s});
    Go();
    AnswerAll();
  }
  EXPECT_THAT(wanted_.back(), SizeIs(kShards));
}

TEST_F(BatchRunnerTest, ALaneThatIsLeftKeepsItsConnectionsForAWhile) {
  Begin(LookupPath::kDirect, kTwoLanesAndTwoWide);
  const PeerId own = OwnLanesNode();
  Disconnect(own);
  Ask("laned", 1, {.deadline = 100ms});
  Go();
  Wait(100ms);
  sent_.clear();
  const PeerId next = OwnLanesNode();
  EXPECT_NE(next, own);
  EXPECT_THAT(wanted_.back(), IsSupersetOf({own, next}));
  Wait(1min);
  OwnLanesNode();
  EXPECT_THAT(wanted_.back(), testing::Not(Contains(own)));
}

TEST_F(BatchRunnerTest, ANodeThatIsSlowToGreetIsNoReasonToDialAnotherLaneOrTheSeeds) {
  Begin(LookupPath::kDirect, kTwoLanesAndTwoWide);
  const PeerId own = OwnLanesNode();
  Disconnect(own);
  being_dialled_ = own;
  wanted_.clear();
  Ask("laned", 1, {.deadline = 100ms});
  Go();
  Wait(100ms);
  EXPECT_THAT(wanted_, SizeIs(0));
  EXPECT_EQ(searches_, 0);
}

TEST_F(BatchRunnerTest, WideShardsThatAreWantedForLackOfRoutersAreOnlyFallbacks) {
  Begin(LookupPath::kAuto, kTwoLanesAndTwoWide);
  Disconnect(kRouter);
  Ask("wide", 100, {.deadline = 100ms});
  Go();
  EXPECT_THAT(wanted_.back(), SizeIs(3));
  EXPECT_THAT(fallbacks_, SizeIs(2));
}

// So there comes a stay that is long enough for connections to open, however slow the network.
TEST_F(BatchRunnerTest, ItStaysLongerInEachLaneWhileAllFail) {
  Begin(LookupPath::kDirect, kTwoLanesAndTwoWide);
  for (PeerId node = 0; node < kShards; ++node) Disconnect(node);
  wanted_.clear();
  for (int i = 0; i < 400; ++i, Wait(10ms)) {
    Ask("laned", 1, {.deadline = 10ms});
    Go();
  }
  EXPECT_THAT(wanted_, SizeIs(5));
}

// Limits

TEST_F(BatchRunnerTest, AfterAShardRefusesForALimitTheOthersAreSparedForAWhile) {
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

TEST_F(BatchRunnerTest, AModelWithNoVersionIsSoughtOnlyUntilANodeWithALeaseHasAnswered) {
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

TEST_F(BatchRunnerTest, TooManyNodesAreRationedWithoutRoutersAndGivenUpOnceThoseAreBack) {
  most_connections_ = kShards - 1;
  Begin(LookupPath::kAuto);
  Disconnect(kRouter);
  const Asked& asked = Ask("wide", 100, {.deadline = 1s});
  Go();
  AnswerAll();
  EXPECT_EQ(asked.code(), Code::kOk);
  Wait(60s);
  EXPECT_THAT(wanted_.back(), SizeIs(kShards));
  EXPECT_TRUE(is_rationed_);
  Connect(kRouter);
  Wait(15s);
  EXPECT_THAT(wanted_.back(), SizeIs(0));
}

TEST_F(BatchRunnerTest, AnIdleClientIsRationedWhileTheProcessClientsTogetherWantTooMuch) {
  most_connections_ = kShards;
  most_in_process_ = (2 * kShards) + 1;
  Begin(LookupPath::kDirect);
  for (const size_t other_files : {1, 2, 1}) {
    const std::unique_ptr<PathChooser> other = AnotherDirectClient(other_files);
    Wait(1s);
    EXPECT_EQ(is_rationed_, other_files == 2);
  }
}

// Its host has left it too few descriptors.
class ShortHostTest : public BatchRunnerTest {
 protected:
  ShortHostTest() {
    most_connections_ = most_in_process_ = 1000;
    Begin(LookupPath::kDirect);
    DescriptorCounts::OfProcess().NoteShortage(now_);
  }
  ~ShortHostTest() override { DescriptorCounts::OfProcess().NoteShortage(Time() - 1h); }
};

TEST_F(ShortHostTest, TheClientIsRationed) {
  Wait(2s);
  EXPECT_TRUE(is_rationed_);
}

TEST_F(ShortHostTest, KnownGapAfterTenMinutesItTakesThemAllAgain) {
  Wait(11min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_rationed_), "is_rationed_");
}

TEST_F(BatchRunnerTest, BesideRoutersItHoldsNodesOnlyWhileTheProcessOtherClientsLeaveRoom) {
  most_connections_ = usual_in_process_ = (2 * kShards) - 1;
  Begin(LookupPath::kAuto, {.shards = kShards}, /*row_bytes=*/64);
  const auto nodes_wanted_after_large_lookups = [&] {
    for (int i = 0; i < 8; ++i) {
      Ask("wide", 4000, {.deadline = 1s});
      Go();
      AnswerAll();
    }
    return wanted_.back().size();
  };
  EXPECT_EQ(nodes_wanted_after_large_lookups(), kShards);
  std::unique_ptr<PathChooser> other = AnotherDirectClient(0);
  Wait(15s);
  EXPECT_THAT(wanted_.back(), SizeIs(0));
  EXPECT_EQ(nodes_wanted_after_large_lookups(), 0);
  other.reset();
  EXPECT_EQ(nodes_wanted_after_large_lookups(), kShards);
}

TEST_F(BatchRunnerTest, ANewVersionDoesNotRestartALargeLookupWhoseOwnHasBeenConfirmed) {
  Begin(LookupPath::kDirect, {.shards = kShards}, 1024);
  const Asked& asked = Ask("wide", 40'000, {.deadline = 60s});
  Go();
  for (const Sent& sent : std::exchange(sent_, {})) Answer(sent);
  ASSERT_FALSE(sent_.empty());
  for (const Sent& sent : sent_) EXPECT_FALSE(ShardCall::Parse(sent.payload)->IsSuperseded(2));
  AnswerAll();
  EXPECT_TRUE(asked.is_confirmed());
}

TEST_F(BatchRunnerTest, OnlyAServerWithALeaseTellsASnapshotOrAGrpcCallerThatAVersionIsNotPublished) {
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

}  // namespace
}  // namespace sheaf
