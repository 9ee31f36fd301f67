#include "calls/links.h"

#include <algorithm>
#include <system_error>

#include "base/cpu.h"
#include "base/log.h"
#include "base/status.h"
#include "calls/call_explainer.h"
#include "flight/descriptor_counts.h"
#include "model/read_messages.h"

namespace sheaf {
namespace {

constexpr size_t kMostPrefetched = 32;
constexpr Duration kDialTimeout = 5s;
constexpr Duration kLongUnused = 1s;
constexpr Duration kRationReviewInterval = 50ms;  // so that an idle thread gives places back too
constexpr int kRoundTripsOfPatience = 5;          // A handshake takes three.
constexpr Duration kLongestRoundTrip = 400ms;
constexpr Duration kLeastTimeBetweenHurries = 100ms;
constexpr const char* kNoGreeting = "it is silent, with no answer to a new connection";
constexpr const char* kWentSilent = "it went silent while connected";

bool IsForLackOfDescriptors(const Status& why) {
  return why.message().ends_with(std::generic_category().message(EMFILE));
}

}  // namespace

Links::Links(EventLoop& loop, Owner& owner, Security security, bool defences,
             HedgedCaller::Counters& counters)
    : loop_(loop), owner_(owner), security_(std::move(security)), caller_(*this, defences, counters) {}

Links::~Links() {
  loop_.Cancel(turn_timer_);
  for (Link& link : links_) Hang(link);
}

void Links::Keep(const std::vector<Peer>& peers, Wanted wanted) {
  links_.resize(peers.size());
  last_called_.clear();
  std::vector<bool> kept(peers.size());
  for (const PeerId peer : wanted.all) kept[peer] = true;
  for (const PeerId peer : wanted.some) kept[peer] = true;
  for (PeerId peer = 0; peer < peers.size(); ++peer) {
    Link& link = links_[peer];
    if (kept[peer] ? link.peer.info.address == peers[peer].info.address : link.peer.info.address.empty())
      continue;
    Hang(link);
    link = {.peer = kept[peer] ? peers[peer] : Peer(), .backoff = Backoff()};
    caller_.OnDisconnected(peer, Error(Code::kUnavailable, peers[peer].info.name, " has moved"), Now());
  }
  wanted_ = std::move(wanted);
  queue_.clear();
  for (Link& link : links_) link.queued = false;
  // Otherwise the whole fleet would queue at one node after another.
  for (size_t left = wanted_.all.size(); left > 1; --left)
    std::swap(wanted_.all[left - 1], wanted_.all[random_.Below(left)]);
  for (const PeerId peer : wanted_.all) DialInTurn(peer);
  DialAsNeeded();
  DialNext();
}

void Links::WakeOnlyFor(std::span<const PeerId> last) {
  for (const PeerId peer : owing_) {
    Link& link = links_[peer];
    const bool muted =
        !last.empty() && std::ranges::count(last, peer) == 0 && link.peer.kind == PeerKind::kNode;
    if (std::exchange(link.muted, muted) != muted) link.connection->Mute(muted);
  }
}

void Links::Prefetch(PeerId peer) const {
  PrefetchBytes(&links_[peer], sizeof(Link));
  PrefetchBytes(links_[peer].connection.get(), sizeof(Connection));
  caller_.Prefetch(peer);
  asm("");  // GCC drops the calls of a function that only prefetches
}

void Links::Prefetch() const {
  for (const PeerId peer : last_called_) Prefetch(peer);
}

void Links::ReadMuted() {
  // A reply can change any link.
  to_read_.assign(owing_.begin(), owing_.end());
  for (const PeerId peer : to_read_) Prefetch(peer);
  caller_.PrefetchCalls();
  for (const PeerId peer : to_read_) {
    if (links_[peer].muted) std::shared_ptr(links_[peer].connection)->Poll();
  }
}

bool Links::any_connected() const { return std::ranges::any_of(links_, &Link::ready); }

bool Links::settled() const {
  return std::ranges::none_of(links_, [this](const Link& link) {
    return (link.connection || (link.queued && !wanted_.ration)) && !link.ready && !link.backoff.failing();
  });
}

void Links::DialAsNeeded() {
  size_t promising = 0;
  for (const PeerId peer : wanted_.some) {
    if (promising >= wanted_.enough) return;
    Dial(peer);
    const Link& link = links_[peer];
    if (link.ready ? caller_.IsUsable(peer, Now()) : link.connection && !link.slow && !link.backoff.failing())
      ++promising;
  }
}

void Links::DialInTurn(PeerId peer) {
  Link& link = links_[peer];
  // Paused nodes would otherwise take turn after turn from the others.
  if (!wanted_.ration && (wanted_.some.empty() || links_.size() <= kFewPeers || link.was_silent))
    return Dial(peer);
  if (link.connection || link.waiting) return;
  if (link.failure.ok()) caller_.OnFirstDial(peer, Now());
  link.queued = true;
  std::ranges::binary_search(wanted_.fallbacks, peer) ? queue_.push_back(peer) : queue_.push_front(peer);
}

std::optional<PeerId> Links::NextInTurn() {
  if (wanted_.ration) return std::nullopt;
  const auto is_usable = [&](PeerId router) { return caller_.IsUsable(router, Now()); };
  const bool can_wait = std::ranges::any_of(wanted_.some, is_usable)
                            ? std::ranges::binary_search(wanted_.fallbacks, queue_.front())
                            : AwaitsARouter() && pace_.is_crowded();
  return can_wait ? std::nullopt : std::optional(queue_.front());
}

std::optional<PeerId> Links::MostNeeded() const {
  return caller_.MostNeeded([&](PeerId peer) { return peer < links_.size() && links_[peer].queued; },
                            /*one_at_a_time=*/wanted_.ration.has_value());
}

// In a crowd, routers and nodes are both slow to greet. A router that is far slower than the nodes is paused.
bool Links::AwaitsARouter() const {
  return std::ranges::any_of(wanted_.some, [&](PeerId router) {
    const Link& link = links_[router];
    return link.is_greeting() && !(link.slow && pace_.IsFarQuickerThan(Now() - link.dialled_at));
  });
}

// With the ration spent, it hangs up on the node that has been idle or silent for longest, unless that may be
// only the network's delay. Other threads may need the place, so one that is long unused goes in any case.
bool Links::MakeRoom(bool in_need) {
  const DescriptorCounts& counts = DescriptorCounts::OfProcess();
  if (!wanted_.ration || counts.links < counts.MostLinks(*wanted_.ration, Now())) return true;
  const auto still_since = [&](PeerId each) {
    const Link& link = links_[each];
    return link.connection ? std::max(link.still_since, link.connection->last_arrival()) : kNever;
  };
  const PeerId peer = std::ranges::min(wanted_.all, {}, still_since);
  Link& link = links_[peer];
  if (!link.connection) return false;
  const bool is_overtaken = heard_at_ > still_since(peer);
  const Duration patience = std::max(in_need && is_overtaken ? HedgedCaller::kSilence : kLongUnused,
                                     kRoundTripsOfPatience * round_trip_);
  if (Now() - still_since(peer) < patience) return false;
  const bool is_idle = link.ready && link.replies_owed == 0;
  const Status why(Code::kUnavailable, is_idle ? "its descriptor was needed" : kWentSilent);
  is_idle ? Hang(link) : DialLater(peer, why);
  caller_.OnDisconnected(peer, why, Now());
  DialInTurn(peer);
  return true;
}

void Links::NoteReply(Link& link, Time now) {
  const Duration took = std::min(now - std::exchange(link.still_since, now), kLongestRoundTrip);
  round_trip_ = std::max(took, round_trip_ - (round_trip_ / 32));
  heard_at_ = now;
}

void Links::DialNext() {
  if (wanted_.ration ? wanted_.all.empty() : queue_.empty()) return;
  loop_.Cancel(turn_timer_);
  const std::optional<PeerId> needed = MostNeeded();
  const std::optional<PeerId> next = needed ? needed : NextInTurn();
  if (!next) {
    MakeRoom(/*in_need=*/false);
    if (wanted_.ration) turn_timer_ = loop_.After(kRationReviewInterval, [this] { DialNext(); });
    return;
  }
  // A dial that no machine has taken costs nobody anything, and must not hold up those to other zones.
  const size_t taken =
      std::ranges::count_if(ungreeted_, [&](PeerId peer) { return links_[peer].connection->is_taken(); });
  Time due = pace_.NextAt(taken, /*in_need=*/needed && !AwaitsARouter());
  if (const Time now = Now(); now >= due) {
    if (!MakeRoom(/*in_need=*/true)) {
      turn_timer_ = loop_.After(DialPace::kLongestGapInNeed, [this] { DialNext(); });
      return;
    }
    std::erase(queue_, *next);
    links_[*next].queued = false;
    pace_.OnDial(now);
    Dial(*next);
    if (links_[*next].connection) ungreeted_.push_back(*next);
    due = now + DialPace::kShortestGap;
  }
  turn_timer_ = loop_.At(due, [this] { DialNext(); });
}

// Unless it is connected, on its way, or being left alone.
void Links::Dial(PeerId peer) {
  Link& link = links_[peer];
  if (link.connection || link.waiting) return;
  if (link.failure.ok()) caller_.OnFirstDial(peer, Now());
  Connection::Handlers handlers;
  handlers.on_frame = [this, peer](Connection&, Frame frame) {
    if (uint32_t& owed = links_[peer].replies_owed; owed > 0 && --owed == 0) std::erase(owing_, peer);
    if (wanted_.ration) NoteReply(links_[peer], Now());
    const bool is_broken = frame.health != Health::kServing && frame.health != Health::kOverloaded;
    caller_.OnReply(peer, std::move(frame), Now());
    if (is_broken) DialAsNeeded();
    owner_.OnCallerNews();
  };
  handlers.on_close = [this, peer](const Status& why) { OnFailure(peer, why); };
  handlers.on_open = [this, peer](Connection&) { OnOpen(peer); };
  const Role role = link.peer.kind == PeerKind::kRouter ? Role::kRouter : Role::kShard;
  auto dialled = Connection::Dial(loop_, link.peer.info.address, security_, std::move(handlers),
                                  {.expected = AnyOf(role), .purpose = kShardCall});
  if (!dialled.ok()) {
    last_error_ = dialled.status().Within(link.peer.info.name);
    DialLater(peer, dialled.status());
    return caller_.OnDisconnected(peer, last_error_, Now());
  }
  link.connection = *std::move(dialled);
  link.dialled_at = link.still_since = Now();
  ++DescriptorCounts::OfProcess().links;
  link.timer = loop_.After(HedgedCaller::kSilence, [this, peer] {
    links_[peer].slow = true;
    AwaitGreeting(peer, Now() + Connection::kLongestSilence);
    DialAsNeeded();
    DialNext();
  });
}

// A dial that waits in a busy server's queue would only rejoin it at the end.
void Links::AwaitGreeting(PeerId peer, Time latest) {
  links_[peer].timer = loop_.After(kDialTimeout, [this, peer, latest] {
    if (links_[peer].connection->Delivered() && Now() < latest) return AwaitGreeting(peer, latest);
    OnFailure(peer, Error(Code::kUnavailable, kNoGreeting));
  });
}

void Links::OnOpen(PeerId peer) {
  Link& link = links_[peer];
  loop_.Cancel(link.timer);
  link.ready = true;
  link.still_since = heard_at_ = Now();
  if (!std::exchange(link.failure, {}).ok()) LogInfo(NameOf(peer), " is back");
  link.backoff.Reset();
  if (link.peer.kind == PeerKind::kNode) {
    ungreeted_.clear();
    pace_.OnGreeted(link.connection->TimeToGreet(Now()), random_.Fraction());
  }
  caller_.OnConnected(peer, link.peer.kind, Now());
  owner_.OnCallerNews();
}

void Links::OnFailure(PeerId peer, const Status& why) {
  last_error_ = why.Within(links_[peer].peer.info.name);
  DialLater(peer, why);
  caller_.OnDisconnected(peer, last_error_, Now());
  DialAsNeeded();
  owner_.OnCallerNews();
}

void Links::Send(PeerId peer, uint64_t attempt, const Payload& payload) {
  if (owing_.empty()) last_called_.clear();
  if (last_called_.size() < kMostPrefetched) last_called_.push_back(peer);
  if (links_[peer].replies_owed++ == 0) {
    owing_.push_back(peer);
    if (wanted_.ration) links_[peer].still_since = Now();
  }
  links_[peer].connection->Send(kShardCall, attempt, payload);
}

bool Links::IsOnItsWay(PeerId peer) const {
  return peer < links_.size() && links_[peer].failure.ok() &&
         (links_[peer].queued || links_[peer].is_greeting());
}

std::string Links::NameOf(PeerId peer) const {
  if (peer >= links_.size() || links_[peer].peer.info.address.empty()) return "a server that was not dialled";
  const NodeInfo& info = links_[peer].peer.info;
  return info.name.ends_with(info.address) ? info.name : Cat(info.name, " at ", info.address);
}

Status Links::FailureOf(PeerId peer) const {
  if (peer >= links_.size()) return {};
  const Link& link = links_[peer];
  return link.failure.ok() && link.slow ? Status(Code::kUnavailable, kNoGreeting) : link.failure;
}

std::vector<PeerMetrics> Links::States(Time now) const {
  std::vector<PeerMetrics> states;
  for (PeerId peer = 0; peer < links_.size(); ++peer) {
    const Link& link = links_[peer];
    if (!link.connection && link.failure.ok()) continue;
    auto [state, text] = CallExplainer(caller_).ConditionOf(peer, now);
    states.push_back({.name = link.peer.info.name,
                      .address = link.peer.info.address,
                      .is_router = link.peer.kind == PeerKind::kRouter,
                      .state = state,
                      .detail = state == PeerState::kServing ? "" : std::move(text)});
  }
  return states;
}

void Links::Reconnect(PeerId peer) { DialLater(peer, {Code::kUnavailable, kWentSilent}); }

void Links::DialLater(PeerId peer, const Status& why) {
  Link& link = links_[peer];
  if (std::exchange(link.failure, why).ok())
    LogWarning(link.ready ? "lost " : "cannot reach ", NameOf(peer), ": ", why.message());
  if (link.ready) HurryOthers();
  // A few links are not what the host is short of.
  DescriptorCounts& counts = DescriptorCounts::OfProcess();
  if ((wanted_.ration || counts.links > kFewPeers) && IsForLackOfDescriptors(why)) counts.NoteShortage(Now());
  link.was_silent = why.message() == kNoGreeting || why.message() == kWentSilent;
  Hang(link);
  DialAfter(peer, link.backoff.Next(random_));
}

void Links::DialAfter(PeerId peer, Duration delay) {
  Link& link = links_[peer];
  loop_.Cancel(link.timer);
  link.waiting = true;
  link.timer = loop_.After(delay, [this, peer] {
    links_[peer].waiting = false;
    if (std::ranges::count(wanted_.all, peer) == 0) return DialAsNeeded();
    DialInTurn(peer);
    DialNext();
  });
}

// In a rolling restart, the peer that has just gone waited for the last one to be back.
void Links::HurryOthers() {
  if (Now() - hurried_at_ < kLeastTimeBetweenHurries) return;
  hurried_at_ = Now();
  for (PeerId peer = 0; peer < links_.size(); ++peer) Hurry(peer);
}

void Links::Hurry(PeerId peer) {
  if (peer < links_.size() && links_[peer].waiting) DialAfter(peer, 0ns);
}

void Links::Hang(Link& link) {
  loop_.Cancel(link.timer);
  if (link.connection) {
    std::exchange(link.connection, nullptr)->Close();
    --DescriptorCounts::OfProcess().links;
  }
  link.ready = link.slow = link.muted = false;
  std::erase(ungreeted_, &link - links_.data());
  if (std::exchange(link.replies_owed, 0) > 0) std::erase(owing_, &link - links_.data());
}

}  // namespace sheaf
