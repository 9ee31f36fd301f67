// One thread's lookups, against servers that answer only when told, on a clock that moves only when told.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <numeric>
#include <set>

#include "flight/dispatcher.h"
#include "model/refusals.h"
#include "view/route_maker.h"

namespace sheaf {

// Each shard has one node, whose PeerId is the shard's number. The routers come after them.
class FlightTest : public testing::Test, private Transport, private Dispatcher::Host, private ViewSource {
 protected:
  static constexpr uint32_t kShards = 4;
  static constexpr PeerId kRouter = kShards;
  static constexpr Plan kTwoLanesAndTwoWide{.shards = kShards, .lanes = 2, .wide_shards = 2};

  struct Sent {
    PeerId peer;
    uint64_t attempt;
    Bytes payload;
    Time at;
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

  ~FlightTest() override { dispatcher_.reset(); }

  Dispatcher& dispatcher() { return *dispatcher_; }

  // Links are open to all servers but the `undialled_`.
  void Begin(LookupPath path, Plan plan = {.shards = kShards}, uint32_t row_bytes = 8) {
    currency_.emplace(in_router_);
    dispatcher_.emplace(
        static_cast<Transport&>(*this),
        Dispatcher::Shared{*this, *this, counters_, timetable_, std::make_shared<SharedBudget>()},
        Dispatcher::Options{.paths = {.path = path, .zone = zone_, .is_busy = is_busy_},
                            .room = room_,
                            .in_router = in_router_,
                            .defences = defences_});
    plan_ = plan;
    row_bytes_ = row_bytes;
    for (uint32_t shard = 0; shard < kShards; ++shard) view_.nodes.push_back({Cat("node-", shard), "node"});
    view_.routers = {{.name = "router", .address = "router", .zone = zone_}};
    Publish(1);
    for (PeerId peer = 0; peer <= kRouter; ++peer) {
      if (!undialled_.contains(peer)) Connect(peer);
    }
  }
  void Publish(uint64_t number) {
    const TableShape shape{row_bytes_, ElementType::kUint8};
    view_.versions.push_back({.manifest = {.number = number,
                                           .identity = {1, number},
                                           .plan = plan_,
                                           .tables = {{"laned", shape, 0, plan_.split() || plan_.whole},
                                                      {"wide", shape, 0, plan_.whole}}},
                              .holders = holders_});
    ShowView();
  }
  void ShowView() {
    route_maker_.Update(view_, routes_);
    routes_.warm = view_.versions.empty() ? VersionId() : view_.versions.back().manifest.id();
    dispatcher_->SetRoutes(std::make_shared<const Routes>(routes_), now_);
    EndTurn();
  }
  void ShowRouters(size_t count) {
    view_.routers.resize(1);
    for (size_t i = 1; i < count; ++i) view_.routers.push_back({Cat("router-", i), Cat("router-", i)});
    ShowView();
    for (PeerId router = kRouter; router < kRouter + count; ++router) {
      if (!undialled_.contains(router)) Connect(router);
    }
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
  // They wait for no company.
  void Go() {
    timetable_.last_departure = Time();
    dispatcher_->Add(std::exchange(ready_, {}));
    EndTurn();
  }
  void Wait(Duration time) {
    const Time until = now_ + time;
    for (Time next; (next = dispatcher_->next_tick()) <= until; EndTurn()) now_ = std::max(now_, next);
    now_ = until;
  }
  void HearViewsFor(Duration time) {
    for (const Time until = now_ + time; now_ < until; Wait(20ms))
      currency_->OnAnswer(Source::kNode, Health::kServing, now_, now_);
  }
  void Reply(const Sent& to, const Result<Bytes>& reply) {
    const Bytes payload = reply.ok() ? *reply : Bytes::Copy(AsBytes(reply.status().message()));
    Frame frame{.header = {.code = reply.status().code(), .call = to.attempt}, .payload = payload};
    frame.arrived = now_ - lay_unread_;
    frame.reason = reply.status().reason();
    frame.health = health_;
    if (to.peer == cut_off_) frame.health = to.peer < kRouter ? Health::kCutOff : routers_word_;
    dispatcher_->OnReply(to.peer, std::move(frame), now_);
    EndTurn();
  }
  // Every call that is out, and those that follow, but for the silent server's.
  void AnswerAll(std::optional<PeerId> silent = std::nullopt) {
    while (!sent_.empty()) {
      for (const Sent& sent : std::exchange(sent_, {})) {
        if (sent.peer != silent) Answer(sent);
      }
    }
  }
  void AnswerProbes() {
    for (const Sent& probe : std::exchange(probes_, {})) Reply(probe, Bytes());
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
    reply.as<ShardReplyHeader>()->router.called_us = router_called_ / 1us;
    reply.as<ShardReplyHeader>()->waited_us = waited_ / 1us;
    reply.as<ShardReplyHeader>()->crowded = load_.crowded ? 1 : 0;
    reply.as<ShardReplyHeader>()->advice = load_.advice;
    if (lacking > 0) reply.as<ShardReplyHeader>()->flags = ShardReplyHeader::kPartial;
    Reply(sent, std::move(reply).Freeze());
  }

  // Afresh, so that calls which the test has left unanswered are not taken for silence.
  void ConnectAll() {
    for (PeerId peer = 0; peer <= kRouter; ++peer) Connect(peer);
  }
  void Connect(PeerId peer) {
    if (open_.contains(peer)) dispatcher_->OnClosed(peer, {Code::kUnavailable, "reset"}, now_);
    gone_.erase(peer);
    undialled_.erase(peer);
    opening_.erase(peer);
    open_.insert(peer);
    dispatcher_->OnOpen(peer, now_);
    EndTurn();
  }
  // Its dials then fail, until Connect().
  void Disconnect(PeerId peer) {
    gone_.insert(peer);
    Close(peer);
    dispatcher_->OnClosed(peer, {Code::kUnavailable, "reset"}, now_);
    EndTurn();
  }
  PeerState StateOf(PeerId peer) {
    const std::vector<PeerMetrics> states = dispatcher_->TakePeerStates(now_);
    return std::ranges::find(states, (*routes_.peers)[peer].info.name, &PeerMetrics::name)->state;
  }
  std::string NameOf(PeerId peer) { return dispatcher_->dialling().NameOf(peer); }
  static ShardCallHeader HeaderOf(const Sent& sent) { return ShardCall::Parse(sent.payload)->header; }
  LatencyReport TakeLatency() { return counters_.latency.Take(*routes_.peers); }
  void LetOthersWait() { timetable_.open_calls = SIZE_MAX; }

  Time now_ = Time() + 1h;
  View view_;
  Lookups ready_;
  std::vector<Sent> sent_;
  std::vector<Sent> probes_;
  std::set<PeerId> undialled_;  // They take a dial, and greet only at Connect(). Any other does at once.
  std::set<PeerId> opening_;
  std::set<PeerId> open_;
  std::vector<PeerId> dials_;
  std::set<PeerId> losing_packets_;
  std::set<PeerId> trickling_;  // Bytes keep coming from them.
  Dialling::Room room_;
  int seeks_ = 0;
  int searches_ = 0;
  int views_asked_ = 0;
  uint64_t newest_told_ = 0;
  std::string teller_;  // the last that was asked for its view
  std::optional<Currency> currency_;
  bool in_router_ = false;
  bool is_busy_ = false;
  std::optional<PeerId> cut_off_;
  Health routers_word_ = Health::kCutOff;  // if that is a router
  Duration router_called_{};               // how long a router says that its shards took
  Duration lay_unread_{};                  // each reply
  Confirmation confirmation_ = Confirmation::kByHealth;
  // What all other replies say.
  Health health_ = Health::kServing;
  Duration waited_{};
  ThreadLoad load_;
  bool defences_ = true;
  std::string zone_;  // the reader's, and the first router's
  decltype(VersionView::holders) holders_ = {{0}, {1}, {2}, {3}};
  CallCounters counters_;

 private:
  void EndTurn() {
    for (bool has_news = true; has_news;) {
      dispatcher_->Advance(now_, now_);
      has_news = dispatcher_->has_answers();
      dispatcher_->HandOver(now_);
      for (const PeerId peer : std::set(opening_)) {
        if (undialled_.contains(peer)) continue;
        opening_.erase(peer);
        open_.insert(peer);
        dispatcher_->OnOpen(peer, now_);
        has_news = true;
      }
    }
  }

  Status Open(PeerId peer, const Peer& /*server*/) override {
    dials_.push_back(peer);
    if (gone_.contains(peer)) return {Code::kUnavailable, "it is gone"};
    opening_.insert(peer);
    return {};
  }
  void Close(PeerId peer) override {
    opening_.erase(peer);
    open_.erase(peer);
  }
  bool ReachesMachine(PeerId peer) const override { return !losing_packets_.contains(peer); }
  Time LastArrival(PeerId peer) const override { return trickling_.contains(peer) ? now_ : Time(); }
  void Send(PeerId peer, uint64_t number, const Bytes& call) override {
    EXPECT_TRUE(open_.contains(peer));
    (call.empty() ? probes_ : sent_).push_back({peer, number, call, now_});
  }
  void Flush(std::span<const PeerId> /*last*/) override {}
  void Poll() override {}

  void FetchFrom(const std::string& address) override { teller_ = address; }
  void OnNewer(const std::string& address, Duration /*grace*/) override { teller_ = address; }
  void Seek() override { ++seeks_; }
  void FindNodes() override { ++searches_; }
  const Currency& currency() const override { return *currency_; }
  void Refresh() override { ++views_asked_; }
  void Sample(const PendingLookup& /*lookup*/, const VersionRoutes& /*version*/, Time /*now*/) override {}

  Plan plan_;
  uint32_t row_bytes_ = 0;
  RouteMaker route_maker_{"", {}, 1};
  Routes routes_;
  std::deque<Asked> asked_;
  std::set<PeerId> gone_;
  Timetable timetable_;
  std::optional<Dispatcher> dispatcher_;
};

}  // namespace sheaf
