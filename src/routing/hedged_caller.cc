#include "routing/hedged_caller.h"

#include <algorithm>
#include <bit>

#include "base/status.h"

namespace sheaf {
namespace {

constexpr double kBudgetPerCall = 0.03;
// Thousands of quiet clients may spend their savings together, so a client saves no more than a few hedges
// and the calls that it makes in this time.
constexpr double kLeastBudgetDepth = 3;
constexpr Duration kSavedTraffic = 500ms;
constexpr Duration kShortestDelay = 2ms;
// A call that is this far beyond the others is hedged at once, unless that would eat into the budget's
// reserve.
constexpr int kOutlierDeviations = 3;
constexpr Duration kLeastOutlierMargin = 700us;
constexpr double kBudgetReserve = 48;
constexpr Duration kProbeInterval = 10ms;
constexpr int kMaxProbeDoublings = 9;
constexpr Duration kEscortInterval = 1ms;
constexpr Duration kLeastEscortMargin = 1ms;
constexpr Duration kSilenceBeforeProbing = 150ms;
constexpr Duration kSilenceAfterProbing = 50ms;
constexpr Duration kSilenceBeforeReconnecting = 1s;
// When every candidate is down or has refused, the call goes round again, for long enough that a
// connection can be made although its first packet was lost.
constexpr Duration kRetryInterval = 20ms;
constexpr Duration kPatience = 1500ms;
// A peer rests once it lags by this much, and by half of a call. The memories are in calls.
constexpr Duration kLeastLag = 600us;
constexpr Duration kRest = 50ms;
constexpr int kRecentMemory = 32;
constexpr int kLagMemory = 4;
// Bounds what can pile up behind a peer that does not read.
constexpr size_t kMaxAbandoned = 256;

// Whether another peer would say the same.
bool IsFinal(Code code) {
  return code == Code::kInvalidArgument || code == Code::kUnknownTable || code == Code::kTooLarge;
}

// Whether a refusal says that the peer is broken, and not busy or behind.
bool IsFailure(Code code) { return code == Code::kUnavailable || code == Code::kDeadlineExceeded; }

uint64_t Bit(uint32_t candidate) { return uint64_t{1} << candidate; }

}  // namespace

void HedgedCaller::Start(Call& call, Time now) {
  SHEAF_CHECK(call.position_ == Call::kIdle);
  if (active_.empty()) next_tick_ = kNever;
  call.candidates = call.candidates.first(std::min(call.candidates.size(), kMaxCandidates));
  call.position_ = active_.size();
  active_.push_back(&call);
  call.give_up_at_ = now + std::min(kPatience, (call.deadline - now) / 2);
  call.overdue_at_ = now + ((call.deadline - now) * 2 / 5);
  counters_.calls.Add();
  EarnBudget(now);
  Advance(call, now);
}

void HedgedCaller::Cancel(Call& call) {
  if (call.position_ == Call::kIdle) return;
  for (; call.waiting_on_ != 0; call.waiting_on_ &= call.waiting_on_ - 1) {
    Peer& peer = peers_[call.candidates[std::countr_zero(call.waiting_on_)]];
    std::ranges::find(peer.attempts, &call, &Attempt::call)->call = nullptr;
    ++peer.abandoned;
  }
  active_[call.position_] = active_.back();
  active_.back()->position_ = call.position_;
  active_.pop_back();
  call.position_ = Call::kIdle;
}

void HedgedCaller::End(Call& call, const Status& outcome, Time now) {
  Cancel(call);
  call.OnEnd(outcome, now);
}

HedgedCaller::Peer& HedgedCaller::PeerAt(PeerId peer) {
  if (peer >= peers_.size()) peers_.resize(peer + 1);
  return peers_[peer];
}

void HedgedCaller::OnConnected(PeerId peer, Time now) {
  PeerAt(peer) = {.connected = true, .last_heard = now};
  for (Call* call : active_) {
    if (call->waiting_on_ == 0) Advance(*call, now);
  }
}

void HedgedCaller::OnDisconnected(PeerId peer, const Status& why, Time now) {
  ForgetEscort(peer);
  for (const Attempt& attempt : std::exchange(PeerAt(peer), {}).attempts) {
    Refund(attempt);
    if (attempt.call == nullptr) continue;
    attempt.call->waiting_on_ &= ~Bit(attempt.candidate);
    attempt.call->last_refusal_ = Status(Code::kUnavailable, why.message());
    if (attempt.call->waiting_on_ == 0) Advance(*attempt.call, now);
  }
}

void HedgedCaller::OnReply(PeerId id, Frame frame, Time now) {
  Peer& peer = PeerAt(id);
  const auto found = std::ranges::find(peer.attempts, frame.header.call, &Attempt::id);
  if (found == peer.attempts.end()) return;
  const Attempt attempt = *found;
  peer.attempts.erase(found);
  peer.last_heard = now;
  peer.answered_up_to = std::max(peer.answered_up_to, attempt.sent);
  ForgetEscort(id);
  const Duration latency = now - attempt.sent;
  if (attempt.call == nullptr) {
    --peer.abandoned;
    if (IsFailure(frame.header.code)) Refund(attempt);
    if (attempt.probe) {
      if (latency <= ProbeDelay()) peer.suspect = false;
      probes_.Add(std::min(latency, 2 * ProbeDelay()));
    }
    // It may just have woken.
    if (escorts_ && peer.suspect && attempt.sent < peer.suspected_at) LookAfter(id, now);
    return;
  }

  Call& call = *attempt.call;
  call.waiting_on_ &= ~Bit(attempt.candidate);
  Status status = frame.status();
  if (status.ok()) status = call.Accept(std::move(frame.payload), id);
  if (!status.ok()) return OnRefusal(call, attempt.candidate, status, now);
  if (latency <= LearnedDelay()) {
    peer.relapses = 0;
    peer.suspect = false;
  }
  if (rests_) RestIfLagging(peer, std::min(latency, LearnedDelay()), now);
  calls_.Add(std::min(latency, 2 * LearnedDelay()));
  if (escorts_) MarkOutrun(call);
  End(call, status, now);
}

void HedgedCaller::OnRefusal(Call& call, uint32_t candidate, const Status& why, Time now) {
  call.refused_by_ |= Bit(candidate);
  call.last_refusal_ = why;
  call.ever_refused_by_ |= Bit(candidate);
  if (IsFailure(why.code())) Suspect(call.candidates[candidate], now);
  const bool last_round = now >= call.give_up_at_ || why.code() == call.final_if_unanimous;
  if (IsFinal(why.code()) || (last_round && AllHaveRefused(call))) return End(call, why, now);
  if (call.waiting_on_ != 0) return;
  if (why.code() != Code::kOverloaded && why.code() != Code::kDeadlineExceeded) return Advance(call, now);
  // Passing overload on is extra load, just as a hedge is.
  if (!defences_ || Choose(call, now) < 0 || !SpendBudget(call, now)) return End(call, why, now);
  SendToNext(call, now);
}

bool HedgedCaller::AllHaveRefused(const Call& call) {
  for (uint32_t i = 0; i < call.candidates.size(); ++i) {
    if (PeerAt(call.candidates[i]).connected && (call.ever_refused_by_ & Bit(i)) == 0) return false;
  }
  return true;
}

void HedgedCaller::Tick(Time now) {
  // Ending a call may cancel others, so each pass ends one at most.
  const auto is_over = [&](const Call* call) {
    return now >= call->deadline || (call->waiting_on_ == 0 && now >= call->give_up_at_);
  };
  for (auto over = active_.begin(); (over = std::ranges::find_if(active_, is_over)) != active_.end();) {
    Call& call = **over;
    Status failure = call.last_refusal_;
    if (call.waiting_on_ != 0 && !AllHaveRefused(call))
      failure = Status(Code::kDeadlineExceeded, "no reply before the deadline");
    if (failure.ok()) failure = Status(Code::kUnavailable, "none can be reached");
    End(call, failure, now);
  }

  std::erase_if(escorts_out_, [&](const Escort& escort) {
    if (now >= escort.late_at) HedgeAllAt(escort.peer, now);
    return now >= escort.late_at;
  });

  next_tick_ = kNever;
  for (Call* call : active_) {
    if (now >= call->act_at_ && call->waiting_on_ != 0) {
      Hedge(*call, now);
    } else if (now >= call->act_at_) {
      call->refused_by_ = 0;
      Advance(*call, now);
    }
    next_tick_ = std::min(next_tick_, call->act_at_);
  }
}

Time HedgedCaller::next_tick() const {
  if (active_.empty()) return kNever;
  Time next = next_tick_;
  for (const Escort& escort : escorts_out_) next = std::min(next, escort.late_at);
  return next;
}

Duration HedgedCaller::LearnedDelay() const { return std::max(kShortestDelay, calls_.mean() * 5 / 2); }

Duration HedgedCaller::OutlierDelay() const {
  return std::max(kShortestDelay,
                  calls_.mean() + std::max(kLeastOutlierMargin, kOutlierDeviations * calls_.deviation()));
}

Duration HedgedCaller::ProbeDelay() const {
  if (!escorts_) return LearnedDelay();
  return probes_.mean() + std::max(kLeastEscortMargin, 4 * probes_.deviation());
}

// The best candidate that the call has not tried, or -1.
int HedgedCaller::Choose(const Call& call, Time now) {
  int resting = -1;
  int best = -1;
  Duration best_wait = Duration::max();
  for (uint32_t i = 0; i < call.candidates.size(); ++i) {
    const Peer& peer = PeerAt(call.candidates[i]);
    if (!peer.connected || ((call.waiting_on_ | call.refused_by_) & Bit(i)) != 0) continue;
    const Duration wait = peer.attempts.empty() ? 0ns : now - peer.attempts.front().sent;
    const bool clogged = peer.abandoned >= kMaxAbandoned;
    if (!clogged && (!defences_ || (!peer.suspect && wait <= LearnedDelay()))) {
      if (now >= peer.rests_until) return static_cast<int>(i);
      if (resting < 0) resting = static_cast<int>(i);
      continue;
    }
    LookAfter(call.candidates[i], now);
    if (peer.connected && !clogged && wait < best_wait) {
      best = static_cast<int>(i);
      best_wait = wait;
    }
  }
  return resting >= 0 ? resting : best;
}

void HedgedCaller::RestIfLagging(Peer& peer, Duration latency, Time now) {
  recent_latency_ += (latency - recent_latency_) / kRecentMemory;
  peer.lag += (latency - recent_latency_ - peer.lag) / kLagMemory;
  if (peer.lag <= std::max(kLeastLag, recent_latency_ / 2)) return;
  peer.lag /= 2;
  peer.rests_until = now + kRest;
}

void HedgedCaller::Suspect(PeerId id, Time now) {
  Peer& peer = peers_[id];
  if (std::exchange(peer.suspect, true)) return;
  peer.suspected_at = now;
  peer.probe_at = now + (kProbeInterval * (1 << peer.relapses));
  peer.relapses = std::min(peer.relapses + 1, kMaxProbeDoublings);
}

// Gives a peer that is being avoided its way back.
void HedgedCaller::LookAfter(PeerId id, Time now) {
  Peer& peer = peers_[id];
  if (peer.attempts.empty()) {
    if (now < peer.probe_at) return;
    peer.probe_at = now + kProbeInterval;
    Probe(id, now);
  } else if (peer.abandoned == peer.attempts.size() &&
             now - std::max(peer.last_heard, peer.attempts.front().sent) > kSilenceBeforeReconnecting) {
    for (const Attempt& attempt : std::exchange(peer, {}).attempts) Refund(attempt);
    transport_.Reconnect(id);
  }
}

void HedgedCaller::Probe(PeerId id, Time now) {
  peers_[id].attempts.push_back(
      {.id = ++attempts_made_, .call = nullptr, .candidate = 0, .sent = now, .probe = true});
  ++peers_[id].abandoned;
  transport_.Send(id, attempts_made_, {});
}

void HedgedCaller::SendEscort(PeerId id, Time now) {
  Peer& peer = peers_[id];
  const bool has_one = std::ranges::find(escorts_out_, id, &Escort::peer) != escorts_out_.end();
  if (has_one || peer.suspect || now < peer.last_escort + kEscortInterval) return;
  peer.last_escort = now;
  escorts_out_.push_back({.peer = id, .late_at = now + ProbeDelay()});
  Probe(id, now);
}

void HedgedCaller::ForgetEscort(PeerId id) {
  std::erase_if(escorts_out_, [id](const Escort& escort) { return escort.peer == id; });
}

// Brings forward the hedges of the calls that wait for this peer alone.
void HedgedCaller::HedgeAllAt(PeerId id, Time now) {
  for (const Attempt& attempt : peers_[id].attempts) {
    if (attempt.call == nullptr || !std::has_single_bit(attempt.call->waiting_on_)) continue;
    attempt.call->late_at_ = now;
    Schedule(*attempt.call, now);
  }
}

bool HedgedCaller::SendToNext(Call& call, Time now) {
  const int candidate = Choose(call, now);
  if (candidate < 0) return false;
  const PeerId id = call.candidates[candidate];
  peers_[id].attempts.push_back(
      {.id = ++attempts_made_, .call = &call, .candidate = static_cast<uint32_t>(candidate), .sent = now});
  call.waiting_on_ |= Bit(candidate);
  call.last_sent_ = now;
  transport_.Send(id, attempts_made_, call.payload);

  // Hedge while there is still time for the hedge to be answered, and perhaps for a third try.
  const Time horizon = call.wanted_by > now ? call.wanted_by : call.deadline;
  // But never so early that an ordinary call would be hedged, which spends the budget on nothing.
  const Duration delay =
      std::min(LearnedDelay(), std::max({kShortestDelay, (horizon - now) * 2 / 5, calls_.mean() * 3 / 2}));
  const bool hedge_is_tight = now + delay + (2 * calls_.mean()) > horizon;
  if (escorts_ && hedge_is_tight && ProbeDelay() < delay && call.candidates.size() > 1) SendEscort(id, now);
  call.late_at_ = now + delay;
  const Time hedge_at = escorts_ ? call.late_at_ : std::min(call.late_at_, now + OutlierDelay());
  Schedule(call, defences_ ? hedge_at : kNever);
  return true;
}

// For a call with nothing in flight.
void HedgedCaller::Advance(Call& call, Time now) {
  if (SendToNext(call, now)) return;
  Schedule(call, std::min(now + kRetryInterval, call.give_up_at_));
}

void HedgedCaller::Hedge(Call& call, Time now) {
  if (now < call.late_at_ && budget_ < kBudgetReserve + 1) return Schedule(call, call.late_at_);
  Time last_news = call.last_sent_;
  for (uint64_t late = call.waiting_on_; late != 0; late &= late - 1) {
    const PeerId id = call.candidates[std::countr_zero(late)];
    Suspect(id, now);
    last_news = std::max(last_news, peers_[id].last_heard);
  }
  const Time silent_at = last_news + kSilenceBeforeProbing;
  // A hedge that would come too late only takes time from calls that could still succeed.
  const bool useful = now + (calls_.mean() * 3 / 4) < call.deadline;
  if (const int next = useful ? Choose(call, now) : -1; next >= 0) {
    const bool stranded = now >= silent_at && IsStranded(call, call.candidates[next], now);
    if ((stranded || SpendBudget(call, now)) && SendToNext(call, now)) return;
  }
  // Meanwhile a peer may connect, the budget refill, or one that refused catch up.
  call.refused_by_ = 0;
  const Time again = std::max(now + kRetryInterval, std::min(now + LearnedDelay(), silent_at));
  Schedule(call, spare_ >= 1 && now < call.overdue_at_ ? std::min(again, call.overdue_at_) : again);
}

// Whether the call's peers ignore a probe while `other` answers a later message. Then they are not merely
// busy, nor is everyone, so leaving them costs no budget.
bool HedgedCaller::IsStranded(const Call& call, PeerId other, Time now) {
  Time probed;
  for (uint64_t late = call.waiting_on_; late != 0; late &= late - 1)
    probed = std::max(probed, ProbeOnce(call.candidates[std::countr_zero(late)], now));
  if (now - probed < kSilenceAfterProbing) return false;
  if (peers_[other].answered_up_to > probed) return true;
  ProbeOnce(other, now);
  return false;
}

// Returns when the peer's unanswered probe left.
Time HedgedCaller::ProbeOnce(PeerId id, Time now) {
  const auto probe = std::ranges::find_if(peers_[id].attempts, &Attempt::probe);
  if (probe != peers_[id].attempts.end()) return probe->sent;
  Probe(id, now);
  return now;
}

void HedgedCaller::EarnBudget(Time now) {
  if (escorts_) {
    const std::chrono::duration<double> idle = now - std::exchange(last_call_, now);
    recent_calls_ = 1 + (recent_calls_ / (1 + (idle / kSavedTraffic)));
    const double depth = std::min(kLeastBudgetDepth + recent_calls_, kMostBudgetDepth);
    budget_ *= depth / std::exchange(budget_depth_, depth);  // it stays as full as it was
  }
  Credit(kBudgetPerCall);
}

void HedgedCaller::Credit(double hedges) {
  const double to_spare = escorts_ ? std::min(hedges, kSpareHedges - spare_) : 0;
  spare_ += to_spare;
  budget_ = std::min(budget_ + hedges - to_spare, budget_depth_);
}

bool HedgedCaller::SpendBudget(Call& call, Time now) {
  double& purse = budget_ < 1 && now >= call.overdue_at_ ? spare_ : budget_;
  if (purse < 1) return false;
  purse -= 1;
  ++call.hedges_;
  counters_.hedges.Add();
  return true;
}

void HedgedCaller::MarkOutrun(Call& call) {
  for (uint64_t late = call.waiting_on_; late != 0 && call.hedges_ > 0; late &= late - 1, --call.hedges_) {
    Peer& peer = peers_[call.candidates[std::countr_zero(late)]];
    std::ranges::find(peer.attempts, &call, &Attempt::call)->outrun = true;
  }
}

// A hedge that saved a call from a broken router was no extra load. A quiet client needs it back for the
// next.
void HedgedCaller::Refund(const Attempt& failed) {
  if (failed.outrun) Credit(1);
}

void HedgedCaller::Schedule(Call& call, Time when) {
  call.act_at_ = std::min(when, call.deadline);
  next_tick_ = std::min(next_tick_, call.act_at_);
}

}  // namespace sheaf
