#include "calls/hedged_caller.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <new>

#include "base/status.h"
#include "model/caller_messages.h"
#include "model/refusals.h"
#include "net/connection.h"

namespace sheaf {
namespace {

// A call is late this far beyond the mean.
constexpr int kLateDeviations = 4;
constexpr Duration kLeastLateMargin = 1ms;
constexpr Duration kShortestDelay = 2ms;
constexpr Duration kLongestDelay = HedgedCaller::kSilence / 2;
constexpr Duration kSilenceBeforeReconnecting = 1s;
// When every candidate is down or has refused, the call goes round again, for long enough that a
// connection can be made although its first packet was lost.
constexpr Duration kRetryInterval = 20ms;
constexpr Duration kPatience = 1500ms;
// Bounds what can pile up behind a peer that does not read.
constexpr size_t kMaxAbandoned = 256;
// So many calls that are in flight together can all be hedged, even if they are not siblings.
constexpr size_t kLargestBurst = 64;

uint64_t Bit(uint32_t candidate) { return uint64_t{1} << candidate; }

Duration QueuedFor(const ReplyDelays& delays) {
  const auto& [waited_us, router] = delays;
  return (waited_us * 1us) + (router.queued_us * 1us) + (router.node_waited_us * 1us);
}

// The same call with only a `share` of its time, so that no server works on it past the deadline.
Payload WithLessTime(const Payload& call, double share) try {
  if (call.bytes.size() < sizeof(ShardCallHeader)) return call;
  Buffer copy(call.bytes.size());
  std::ranges::copy(call.bytes.span(), copy.data());
  uint32_t& remaining_us = copy.as<ShardCallHeader>()->remaining_us;
  if (remaining_us != 0)
    remaining_us = static_cast<uint32_t>(std::max(1.0, std::round(remaining_us * share)));
  return std::move(copy).Freeze();
} catch (const std::bad_alloc&) {
  return call;
}

}  // namespace

std::string HedgedCaller::Transport::NameOf(PeerId peer) const { return Cat("peer ", peer); }

bool HedgedCaller::IsFinal(Code code) {
  return code == Code::kInvalidArgument || code == Code::kUnknownTable || code == Code::kTooLarge;
}

void HedgedCaller::Start(Call& call, Time now) {
  SHEAF_CHECK(call.position_ == Call::kIdle && call.candidates.size() <= kMaxCandidates);
  if (active_.empty()) next_tick_ = kNever;
  call.position_ = active_.size();
  active_.push_back(&call);
  call.started_ = now;
  call.is_rare_ = now - std::exchange(last_start_, now) >= kSilence;
  call.give_up_at_ = now + std::min(kPatience, (call.deadline - now) / 2);
  counters_.calls.Add();
  if (call.siblings != nullptr) ++call.siblings->calls;
  Advance(call, now);
}

// Unless it was answered, a late reply may yet show that it was queued.
void HedgedCaller::Cancel(Call& call) {
  if (call.position_ == Call::kIdle) return;
  Release(call, /*watch=*/call.waiting_on_ != 0 && TakeReport(call));
}

void HedgedCaller::Release(Call& call, bool watch) {
  for (; call.waiting_on_ != 0; call.waiting_on_ &= call.waiting_on_ - 1) {
    Peer& peer = peers_[call.candidates[std::countr_zero(call.waiting_on_)]];
    Attempt& attempt = *std::ranges::find(peer.attempts, &call, &Attempt::call);
    attempt.call = nullptr;
    if (std::exchange(watch, false)) attempt.due = call.deadline;
    Abandon(peer, attempt.sent);
  }
  active_[call.position_] = active_.back();
  active_.back()->position_ = call.position_;
  active_.pop_back();
  if (std::exchange(call.has_earned_, false)) --calls_out_[call.kind_];
  call.position_ = Call::kIdle;
}

bool HedgedCaller::TakeReport(Call& call) {
  return call.siblings == nullptr || !std::exchange(call.siblings->reported, true);
}

void HedgedCaller::End(Call& call, const Status& outcome, Time now, Duration excused, Duration queued) {
  const bool is_last = call.siblings == nullptr || ++call.siblings->answered == call.siblings->calls;
  const Duration allowed = call.deadline - call.started_;
  if (outcome.ok() && is_last && TakeReport(call))
    throttle_.OnAnswered(std::max<Duration>(now - call.started_ - excused, 0ns), allowed, now, queued);
  if (outcome.code() == Code::kOverloaded && !IsOverLimit(outcome) && TakeReport(call))
    throttle_.OnRefused(allowed, now);
  outcome.ok() ? Release(call, /*watch=*/false) : Cancel(call);
  call.OnEnd(outcome);
}

std::optional<PeerId> HedgedCaller::OnlyPeerOf(const Call& call) {
  if (!std::has_single_bit(call.waiting_on_)) return std::nullopt;
  return call.candidates[std::countr_zero(call.waiting_on_)];
}

bool HedgedCaller::IsOutOfReach(const Call& call) const {
  return std::ranges::none_of(call.usual_candidates(),
                              [&](PeerId id) { return id < peers_.size() && peers_[id].connected; });
}

bool HedgedCaller::IsEarly(const Call& call) const {
  return IsOutOfReach(call) &&
         std::ranges::any_of(call.usual_candidates(), [&](PeerId id) { return transport_.IsOnItsWay(id); });
}

bool HedgedCaller::AreSilent(std::span<const PeerId> peers, Duration least, Time now) const {
  bool any_connected = false;
  for (const PeerId id : peers) {
    if (id >= peers_.size() || !peers_[id].connected) continue;
    const Peer& peer = peers_[id];
    if (peer.attempts.empty() || SilenceOf(peer, now) < std::max(least, peer.attempts.front().late_after))
      return false;
    any_connected = true;
  }
  return any_connected;
}

bool HedgedCaller::IsAnyInFirstDial(std::span<const PeerId> peers) const {
  return std::ranges::any_of(peers,
                             [&](PeerId id) { return id < peers_.size() && peers_[id].in_first_dial; });
}

std::optional<PeerId> HedgedCaller::MostNeeded(const std::function<bool(PeerId)>& undialled,
                                               bool one_at_a_time) const {
  const auto is_trusted = [&](PeerId id) {
    return id < peers_.size() && peers_[id].connected && peers_[id].health.trusted();
  };
  std::optional<PeerId> best;
  std::pair best_rank(kMaxCandidates, true);
  for (const Call* call : active_) {
    const std::span usual = call->usual_candidates();
    const size_t place = std::ranges::find_if(usual, undialled) - usual.begin();
    if (place == usual.size()) continue;
    if (call->ever_refused_by_ == 0 && std::ranges::any_of(usual, is_trusted)) continue;
    const size_t hopes = std::ranges::count_if(one_at_a_time ? usual : usual.first(place), [&](PeerId id) {
      const bool is_connected = id < peers_.size() && peers_[id].connected;
      return is_connected ? !one_at_a_time : !undialled(id) && transport_.FailureOf(id).ok();
    });
    // All first choices may be in one zone, and that may be paused.
    const std::pair rank(hopes, place == 0);
    if (rank >= best_rank || (one_at_a_time && hopes > 0)) continue;
    best = usual[place];
    best_rank = rank;
  }
  return best;
}

bool HedgedCaller::Admits(Duration allowed, Time now) {
  if (!defences_ || throttle_.Admits(allowed, now)) return true;
  counters_.throttled.Add();
  return false;
}

// Peers

HedgedCaller::Peer& HedgedCaller::PeerAt(PeerId peer) {
  if (peer >= peers_.size()) {
    peers_.resize(peer + 1);
    remarks_.resize(peer + 1);
  }
  return peers_[peer];
}

void HedgedCaller::OnConnected(PeerId peer, PeerKind kind, Time now) {
  const Time new_until = PeerAt(peer).new_until;
  peers_[peer] = {.connected = true, .kind = kind, .new_until = new_until};
  peers_[peer].health.OnWord(Health::kServing, now);
  for (Call* call : active_) {
    if (call->waiting_on_ == 0) Advance(*call, now);
  }
}

void HedgedCaller::OnDisconnected(PeerId peer, const Status& why, Time now) {
  const Time lost_at = PeerAt(peer).connected ? now : peers_[peer].lost_at;
  for (const Attempt& attempt : std::exchange(peers_[peer], {.lost_at = lost_at}).attempts) {
    if (attempt.call == nullptr) continue;
    attempt.call->waiting_on_ &= ~Bit(attempt.candidate);
    attempt.call->last_refusal_ = Status(Code::kUnavailable, why.message());
    if (attempt.call->waiting_on_ == 0) Advance(*attempt.call, now);
  }
}

Duration HedgedCaller::LateAfter(const Peer& peer, size_t bytes) {
  const LatencyEstimate& latency = LatencyOf(peer);
  const Duration margin = std::max(kLeastLateMargin, kLateDeviations * latency.DeviationOf(bytes));
  return std::max(kShortestDelay, latency.MeanOf(bytes) + margin);
}

// For how long it has owed a reply, and given none.
Duration HedgedCaller::SilenceOf(const Peer& peer, Time now) {
  return peer.attempts.empty() ? 0ns : now - std::max(peer.health.heard_at(), peer.attempts.front().sent);
}

bool HedgedCaller::IsLongLost(PeerId id, const Call& call, Time now) {
  const Duration patience = std::max(kSilence, call.give_up_at_ - call.started_);
  const Peer& peer = PeerAt(id);
  if (!peer.connected) return now - peer.lost_at >= patience && !transport_.FailureOf(id).ok();
  const Duration silence = SilenceOf(peer, now);
  return silence >= patience && peer.health.IsSilentAfter(silence, now);
}

bool HedgedCaller::IsHopeless(const Call& call, Time now) {
  return call.gives_way &&
         std::ranges::all_of(call.candidates, [&](PeerId id) { return IsLongLost(id, call, now); }) &&
         !AwaitsAFirstDial(call);
}

bool HedgedCaller::AwaitsAFirstDial(const Call& call) {
  return call.awaits_first_dials &&
         (call.last_refusal_.reason() == kShardIsBeingDialled || IsAnyInFirstDial(call.candidates));
}

Time HedgedCaller::StopsWaitingForAPeerAt(const Call& call) {
  return call.awaits_redial_ || AwaitsAFirstDial(call) ? call.deadline : call.give_up_at_;
}

HedgedCaller::Standing HedgedCaller::StandingOf(PeerId id, Time now) {
  const Peer& peer = PeerAt(id);
  if (!peer.connected) return Standing::kOutOfReach;
  const bool is_late =
      !peer.attempts.empty() && now - peer.attempts.front().sent > peer.attempts.front().late_after;
  const bool clogged = peer.abandoned >= kMaxAbandoned;
  if (!clogged && (!defences_ || (peer.health.trusted() && !is_late))) return Standing::kTrusted;
  LookAfter(id, now);
  if (clogged || !peer.connected) return Standing::kOutOfReach;
  if (peer.health.IsSilentAfter(SilenceOf(peer, now), now)) return Standing::kSilent;
  return peer.health.says_broken() ? Standing::kSaysBroken : Standing::kDoubted;
}

bool HedgedCaller::IsUsable(PeerId peer, Time now) { return StandingOf(peer, now) <= Standing::kDoubted; }

// Gives a peer that is being avoided its way back.
void HedgedCaller::LookAfter(PeerId id, Time now) {
  Peer& peer = peers_[id];
  if (peer.attempts.empty()) {
    if (peer.health.TakeProbe(now)) Probe(id, now);
  } else if (peer.abandoned == peer.attempts.size() && SilenceOf(peer, now) > kSilenceBeforeReconnecting) {
    // A handshake would slow a busy peer more. Further probes show whether it has been cut off since.
    if (now < peer.doubt_again_at) return;
    if (SilenceOf(peer, now) > Connection::kLongestSilence || !transport_.HasReceivedAll(id))
      return Replace(id, now);
    peer.doubt_again_at = now + kSilenceBeforeReconnecting;
    Probe(id, now);
  }
}

void HedgedCaller::AskBrokenPeersAgain(Time now) {
  for (PeerId id = 0; id < peers_.size(); ++id) {
    Peer& peer = peers_[id];
    if (peer.connected && peer.attempts.empty() && peer.health.MayHaveMended(now) &&
        peer.health.TakeProbe(now))
      Probe(id, now);
  }
}

// Its calls go on at their next tick.
void HedgedCaller::Replace(PeerId id, Time now) {
  const Time lost_at = now - SilenceOf(peers_[id], now);
  for (const Attempt& attempt : std::exchange(peers_[id], {.lost_at = lost_at}).attempts) {
    if (attempt.call == nullptr) continue;
    attempt.call->waiting_on_ &= ~Bit(attempt.candidate);
    attempt.call->awaits_redial_ = true;
  }
  transport_.Reconnect(id);
}

// After a cut, TCP may take as long again to try once more. So such a connection is replaced whether or not
// calls wait on it, and before the next needs it. A paused or busy peer loses no packets.
void HedgedCaller::ReplaceThoseCutOff(Time now) {
  sweep_at_ = kNever;
  for (PeerId id = 0; id < peers_.size(); ++id) {
    if (SilenceOf(peers_[id], now) > kSilenceBeforeReconnecting && transport_.LosesPackets(id))
      Replace(id, now);
    if (peers_[id].abandoned > 0) sweep_at_ = now + kSilence;
  }
}

void HedgedCaller::Abandon(Peer& peer, Time sent) {
  ++peer.abandoned;
  sweep_at_ = std::min(sweep_at_, sent + kSilenceBeforeReconnecting);
}

void HedgedCaller::Probe(PeerId id, Time now) {
  peers_[id].attempts.push_back({.id = ++attempts_made_,
                                 .call = nullptr,
                                 .candidate = 0,
                                 .probe = true,
                                 .sent = now,
                                 .late_after = LateAfter(peers_[id], 0)});
  Abandon(peers_[id], now);
  transport_.Send(id, attempts_made_, {});
}

// The best candidate that the call has not tried, or -1.
int HedgedCaller::Choose(const Call& call, Time now) {
  int best = -1;
  Standing best_standing = Standing::kOutOfReach;
  Time best_left_until = now;
  bool any_in_reach = false;
  for (uint32_t i = 0;
       i < call.candidates.size() && (best_standing != Standing::kTrusted || best_left_until > now); ++i) {
    if (i + call.last_resorts == call.candidates.size() && any_in_reach) break;
    if (call.has_only_part && (call.ever_refused_by_ & Bit(i)) != 0) continue;
    Standing standing = StandingOf(call.candidates[i], now);
    const bool lacks_the_rows =
        (call.ever_refused_by_ & Bit(i)) != 0 && call.last_refusal_.code() == Code::kVersionUnavailable;
    // Its connection may have lost a packet. Only a hedge goes by that, since hedges have a budget.
    const bool is_stalled =
        call.waiting_on_ != 0 && SilenceOf(peers_[call.candidates[i]], now) > call.deadline - call.started_;
    any_in_reach |= standing < Standing::kSilent && !lacks_the_rows && !is_stalled;
    // However healthy it is, it would most likely refuse again.
    if ((call.ever_refused_by_ & Bit(i)) != 0 && standing != Standing::kOutOfReach)
      standing = Standing::kRefused;
    if (((call.waiting_on_ | call.refused_by_) & Bit(i)) != 0) continue;
    const Time left_until = std::max(now, peers_[call.candidates[i]].queue.left_until());
    if (std::pair(standing, left_until) >= std::pair(best_standing, best_left_until)) continue;
    best = static_cast<int>(i);
    best_standing = standing;
    best_left_until = left_until;
  }
  return best;
}

// Replies

void HedgedCaller::OnReply(PeerId id, Frame frame, Time now) {
  Peer& peer = PeerAt(id);
  const auto found = std::ranges::find(peer.attempts, frame.header.call, &Attempt::id);
  if (found == peer.attempts.end()) return;
  const Attempt attempt = *found;
  peer.attempts.erase(found);
  peer.new_until = {};
  peer.has_hurried_others = false;
  peer.health.OnWord(frame.health, now);
  const Duration latency = now - attempt.sent;
  const Duration late_after = LateAfter(peer, attempt.bytes);
  const Duration excused = LatencyOf(peer).ExcessOf(attempt.bytes);
  if (frame.header.code == Code::kOverloaded) peer.health.OnShed(latency);
  if (defences_ && !attempt.probe && peer.kind == PeerKind::kNode) NoteQueue(peer, attempt, frame, now);
  if (attempt.call == nullptr) {
    --peer.abandoned;
    if (!attempt.probe) remarks_[id] = Remark::Of(frame.status(), frame.payload, latency, now);
    if (attempt.probe && latency <= late_after) peer.health.Forgive();
    // A node gives this refusal only for a call that waited in its queue. A router may have waited for a
    // shard instead, and so has one that sends a part.
    const Code code = frame.header.code;
    const bool was_queued = (code == Code::kOk && remarks_[id].delays.router.unanswered == 0) ||
                            code == Code::kOverloaded ||
                            (code == Code::kDeadlineExceeded && peer.kind == PeerKind::kNode);
    if (was_queued && !attempt.probe) peer.health.OnServed(latency, now);
    if (was_queued && now - excused > attempt.due) {
      throttle_.OnTooLate(latency - excused, attempt.due - attempt.sent, now,
                          code == Code::kOk ? QueuedFor(remarks_[id].delays) : latency);
    }
    return;
  }

  Call& call = *attempt.call;
  call.waiting_on_ &= ~Bit(attempt.candidate);
  Status status = frame.status();
  const Duration queued = QueuedFor(DelaysIn(status, frame.payload));
  if (!status.ok()) call.OnRefused(status, frame.health, id);
  if (status.ok()) status = call.Accept(std::move(frame), id);
  if (!status.ok()) {
    remarks_[id] = Remark::Of(status, {}, latency, now);
    if (call.has_only_part) return SeekWhole(call, attempt.candidate, now);
    return OnRefusal(call, attempt.candidate, status, now);
  }
  if ((call.paid_for_ & Bit(attempt.candidate)) != 0 && call.waiting_on_ != 0) budgets_[call.kind_].Refund();
  if (latency <= late_after) peer.health.OnPromptCall();
  LatencyOf(peer).Add(attempt.bytes, std::min(latency, 2 * late_after));
  peer.health.OnServed(latency, now);
  if (call.has_only_part && now >= believes_parts_until_) return SeekWhole(call, attempt.candidate, now);
  End(call, status, now, excused, queued);
}

void HedgedCaller::NoteQueue(Peer& peer, const Attempt& attempt, const Frame& reply, Time now) {
  const Duration latency = now - attempt.sent;
  if (reply.header.code == Code::kDeadlineExceeded)
    return peer.queue.OnReply(attempt.sent, latency, /*crowded=*/false, now);
  if (reply.header.code != Code::kOk || reply.payload.size() < sizeof(ShardReplyHeader)) return;
  const auto header = Load<ShardReplyHeader>(reply.payload.data());
  const Duration wait = header.waited_us * 1us;
  peer.queue.OnReply(attempt.sent, wait, header.crowded != 0, now);
  // One that has little to do, and yet was outrun, may be starved of its processor.
  const bool is_only_busy = header.crowded != 0 || attempt.call != nullptr;
  if (is_only_busy && latency - wait <= attempt.late_after) peer.health.Forgive();
}

void HedgedCaller::SeekWhole(Call& call, uint32_t passed, Time now) {
  call.ever_refused_by_ |= Bit(passed);
  if (!EndIfPartMustDo(call, now)) Advance(call, now);
}

bool HedgedCaller::AnyMayDoBetter(const Call& call, Time now) {
  for (uint32_t i = 0; i < call.candidates.size(); ++i) {
    const PeerId id = call.candidates[i];
    if ((call.ever_refused_by_ & Bit(i)) == 0 && PeerAt(id).connected && !IsLongLost(id, call, now))
      return true;
  }
  return false;
}

bool HedgedCaller::EndIfPartMustDo(Call& call, Time now) {
  if (!call.has_only_part) return false;
  if (now < call.give_up_at_) {
    if (AnyMayDoBetter(call, now)) return false;
    believes_parts_until_ = now + kSilence;
  }
  End(call, {}, now);
  return true;
}

void HedgedCaller::OnRefusal(Call& call, uint32_t candidate, const Status& why, Time now) {
  call.refused_by_ |= Bit(candidate);
  call.ever_refused_by_ |= Bit(candidate);
  call.last_refusal_ = why;
  const PeerId id = call.candidates[candidate];  // and no reference, since peers_ may grow
  if (why.code() == Code::kUnavailable || why.code() == Code::kDeadlineExceeded)
    peers_[id].health.OnLapse(now);
  if (call.ends_at_a_refusal || IsFinal(why.code()) || IsOverLimit(why) ||
      (now >= StopsWaitingForAPeerAt(call) && AllHaveRefused(call)))
    return End(call, why, now);
  if (call.waiting_on_ != 0) return;
  const bool busy = why.code() == Code::kOverloaded || why.code() == Code::kDeadlineExceeded;
  if (!busy || peers_[id].health.says_broken()) return Advance(call, now);
  const int next = defences_ ? Choose(call, now) : -1;
  if (next < 0 || !budgets_[call.kind_].Spend()) return End(call, why, now);
  counters_.hedges.Add();
  SendTo(call, next, now);
}

bool HedgedCaller::AllHaveRefused(const Call& call) {
  for (uint32_t i = 0; i + call.last_resorts < call.candidates.size(); ++i) {
    if (PeerAt(call.candidates[i]).connected && (call.ever_refused_by_ & Bit(i)) == 0) return false;
  }
  return call.ever_refused_by_ != 0;
}

// Time

void HedgedCaller::Tick(Time now) {
  if (now >= sweep_at_) ReplaceThoseCutOff(now);
  for (size_t i = active_.size(); i-- > 0;) {
    Call& call = *active_[i];
    if (EndIfPartMustDo(call, now)) continue;
    if (now >= call.deadline || (call.waiting_on_ == 0 && now >= StopsWaitingForAPeerAt(call))) {
      End(call, WhyUnanswered(call), now);
    } else if (IsHopeless(call, now)) {
      End(call, {Code::kUnavailable, "none has answered for long"}, now);
    }
  }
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

Status HedgedCaller::WhyUnanswered(const Call& call) {
  if (call.waiting_on_ != 0 && !AllHaveRefused(call))
    return {Code::kDeadlineExceeded, "no reply before the deadline"};
  return call.last_refusal_.ok() ? Status(Code::kUnavailable, "none can be reached") : call.last_refusal_;
}

void HedgedCaller::EarnHedges(Call& call, PeerKind kind) {
  call.kind_ = static_cast<size_t>(kind);
  const size_t siblings = call.siblings != nullptr ? call.siblings->calls - call.siblings->answered : 1;
  budgets_[call.kind_].Earn(std::max(siblings, std::min(++calls_out_[call.kind_], kLargestBurst)));
}

void HedgedCaller::SendTo(Call& call, int candidate, Time now) {
  const PeerId id = call.candidates[candidate];
  Peer& peer = peers_[id];
  if (!std::exchange(call.has_earned_, true)) EarnHedges(call, peer.kind);
  const Call* ahead =
      !peer.attempts.empty() && peer.attempts.back().sent == now ? peer.attempts.back().call : nullptr;
  const bool follows = ahead != nullptr && call.siblings != nullptr && ahead->siblings == call.siblings;
  const size_t bytes = call.reply_bytes + (follows ? peer.attempts.back().bytes : 0);
  peer.attempts.push_back({.id = ++attempts_made_,
                           .call = &call,
                           .candidate = static_cast<uint32_t>(candidate),
                           .probe = false,
                           .sent = now,
                           .bytes = bytes,
                           .late_after = LateAfter(peer, bytes)});
  call.waiting_on_ |= Bit(candidate);
  call.asked_ |= Bit(candidate);
  if (now <= call.started_ || call.deadline <= call.started_) {
    transport_.Send(id, attempts_made_, call.payload);
  } else {
    const double share = Seconds(call.deadline - now) / Seconds(call.deadline - call.started_);
    transport_.Send(id, attempts_made_, WithLessTime(call.payload, share));
  }
  defences_ ? ScheduleHedge(call, peer, now) : Schedule(call, kNever);
}

// Of the peer's last attempt.
void HedgedCaller::ScheduleHedge(Call& call, const Peer& peer, Time now) {
  const Attempt& attempt = peer.attempts.back();
  const Duration left = (call.wanted_by > now ? call.wanted_by : call.deadline) - now;
  const Duration ordinary = LatencyOf(peer).MeanOf(attempt.bytes) * 3 / 2;
  // While there is still time for the hedge to be answered, but not so early that an ordinary call is hedged.
  const Duration soonest =
      std::min({attempt.late_after, std::max({kShortestDelay, left * 2 / 5, ordinary}), kLongestDelay});
  const Duration latest = std::clamp(std::min(left * 3 / 5, left - ordinary), soonest, kLongestDelay);
  // The last of the budget is kept for calls that are stuck.
  const auto thrift = std::chrono::duration_cast<Duration>(std::min(latest - soonest, 2 * soonest) *
                                                           budgets_[call.kind_].share_used());
  call.lonely_until_ = now + std::min(2 * soonest, kLongestDelay);
  Schedule(call, now + std::min(soonest + peer.queue.WaitAt(now) + thrift, latest));
}

// For a call that may go to one more candidate for free.
void HedgedCaller::Advance(Call& call, Time now) {
  const int next = Choose(call, now);
  if (IsHopeless(call, now) || (call.has_only_part && !AnyMayDoBetter(call, now))) return Schedule(call, now);
  if (next >= 0) return SendTo(call, next, now);
  Schedule(call, std::min(now + kRetryInterval, StopsWaitingForAPeerAt(call)));
}

void HedgedCaller::Hedge(Call& call, Time now) {
  const bool straggles =
      call.siblings == nullptr || (2 * call.siblings->answered) + 1 >= call.siblings->calls;
  if (!straggles && now < call.lonely_until_) return Schedule(call, call.lonely_until_);

  bool all_broken = true;
  for (uint64_t late = call.waiting_on_; late != 0; late &= late - 1) {
    const PeerId id = call.candidates[std::countr_zero(late)];
    Peer& peer = peers_[id];
    peer.health.OnLapse(now);
    const Time sent = std::ranges::find(peer.attempts, &call, &Attempt::call)->sent;
    all_broken &= peer.health.says_broken() || peer.health.IsSilentAfter(now - sent, now);
    if (SilenceOf(peer, now) >= kSilence && !std::exchange(peer.has_hurried_others, true)) {
      for (const PeerId other : call.candidates) transport_.Hurry(other);
    }
    // It gets the chance to say that it is only busy.
    if (now - std::max(sent, peer.health.heard_at()) >= kSilence / 2 &&
        std::ranges::none_of(peer.attempts, &Attempt::probe)) {
      Probe(id, now);
    }
  }
  if (const int next = Choose(call, now); next >= 0) {
    const Peer& other = peers_[call.candidates[next]];
    if (!all_broken && other.queue.IsLong(now)) {
      const Duration no_better =
          std::min(LateAfter(other, call.reply_bytes) + other.queue.WaitAt(now), kLongestDelay);
      if (now < call.started_ + no_better) return Schedule(call, call.started_ + no_better);
    }
    // A hedge that would come too late only takes time from calls that could still succeed.
    const bool useful = now + (LatencyOf(other).MeanOf(call.reply_bytes) * 3 / 4) < call.deadline;
    if (all_broken || (useful && budgets_[call.kind_].Spend())) {
      if (!all_broken && call.is_rare_) call.paid_for_ |= Bit(next);
      counters_.hedges.Add();
      return SendTo(call, next, now);
    }
  }
  // Meanwhile a peer may connect, the budget refill, or one that refused catch up.
  call.refused_by_ = 0;
  // On a grid, so that one Tick() serves all the calls that are stuck in a queue.
  Schedule(call, now + kRetryInterval - (now.time_since_epoch() % kRetryInterval));
}

void HedgedCaller::Schedule(Call& call, Time when) {
  call.act_at_ = std::min(when, call.has_only_part ? call.give_up_at_ : call.deadline);
  next_tick_ = std::min(next_tick_, call.act_at_);
}

}  // namespace sheaf
