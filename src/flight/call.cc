#include "flight/call.h"

#include <algorithm>

#include "flight/flight.h"
#include "model/refusals.h"

namespace sheaf {
namespace {

uint64_t Bit(uint32_t slot) { return uint64_t{1} << slot; }

bool IsForLoad(const Status& refusal) {
  return refusal.code() == Code::kOverloaded ||
         (refusal.code() == Code::kDeadlineExceeded && refusal.reason() != kShardIsSilent);
}

}  // namespace

void Call::Start(Time now) {
  const FlightContext& context = flight_.context();
  state_ = State::kOpen;
  history_.started = now;
  give_up_at_ = flight_.GiveUpAt(now);
  context.hedging.Earn(is_routed() ? PeerKind::kRouter : PeerKind::kNode,
                       is_routed() ? 1 : flight_.calls().size());
  MoveOn(now);
}

void Call::Advance(Time now) {
  const bool has_part = !part_.empty();
  if ((has_part && now >= give_up_at_) || (flight_.gives_way() && IsLongLost(now))) {
    if (refusal_.ok() && awaited_ != 0) refusal_ = {Code::kUnavailable, "none has answered for long"};
    return has_part ? SettleForPart() : End(State::kFailed);
  }
  if (now >= rests_until_ && rests_until_ != Time()) {
    // Meanwhile a server may have connected, the budget refilled, or one that refused caught up.
    rests_until_ = {};
    if (!has_part) refused_by_ = 0;
  }
  const bool may_seek_whole = std::exchange(has_new_part_, false);
  if (awaited_ == 0) {
    MoveOn(now);
  } else if (const Pick next = may_seek_whole ? Choose(now) : Pick(); next.standing < Standing::kSilent) {
    SendTo(*next.slot, now);
  } else if (rests_until_ == Time()) {
    act_at_ = HedgeAt(now);
    if (now >= act_at_) Hedge(now);
  }
  if (!part_.empty()) act_at_ = std::min(act_at_, give_up_at_);
}

Call::Pick Call::Choose(Time now) {
  Contacts& contacts = flight_.context().contacts;
  const uint64_t tried = awaited_ | refused_by_;
  Pick best;
  // Its link may have lost a packet.
  const auto is_stalled = [&](PeerId peer) {
    return contacts[peer].Silence(now) > flight_.deadline() - history_.started;
  };
  const auto consider = [&](uint32_t slot) {
    const PeerId peer = choices_[slot];
    const Standing standing = peer == kSelf ? Standing::kTrusted : contacts.Consider(peer, now);
    // A dead shard must not multiply the routers' load.
    const bool would_send_a_part =
        !part_.empty() && peer != kSelf && contacts[peer].HasJustLacked(flight_.time(), now);
    // However healthy it is, one that has refused would most likely do so again.
    Standing rank = (ever_refused_by_ & Bit(slot)) != 0 ? std::max(standing, Standing::kSilent) : standing;
    // A router that lacked rows a while ago is a better hope.
    if (is_routed() && rank == Standing::kLate && is_stalled(peer)) rank = Standing::kUnhealthy;
    if ((tried & Bit(slot)) == 0 && !would_send_a_part && rank < best.standing) best = {slot, rank};
    return standing;
  };

  // A router that has lost a shard sends its part only when this call would give up too.
  const bool is_held = is_routed() && flight_.allows_partial() &&
                       now - history_.started >= std::max(tuning::kSilence, give_up_at_ - now);
  is_stranded_ = true;
  for (uint32_t slot = 0; slot < choices_.usual.size() && best.standing != Standing::kTrusted; ++slot) {
    const Standing standing = consider(slot);
    // Only a hedge goes further for a stall, since hedges have a budget.
    is_stranded_ &= standing > (asked_ == 0 ? Standing::kLacking : Standing::kLate) ||
                    (awaited_ != 0 && (is_held || is_stalled(choices_[slot]))) ||
                    (lacked_by_ & Bit(slot)) != 0;
  }
  if (best.standing == Standing::kTrusted) {
    const uint32_t first = *best.slot;
    const std::span<const PeerId> peers = choices_.usual.subspan(first);
    const uint64_t left_out = (tried | ever_refused_by_) >> first;
    if (flight_.ShouldSpreadFrom(peers.front())) {
      best.slot = first + contacts.DrawTrusted(peers, left_out, now);
    } else if (!is_routed() && contacts[peers.front()].straggles > tuning::kStragglesForgiven) {
      best.slot = first + contacts.FirstSteady(peers, left_out, now);
    }
  }
  const bool next_would_fail =
      asked_ != 0 && (best.standing == Standing::kLacking || best.standing == Standing::kUnhealthy);
  if (is_stranded_ || next_would_fail) {
    for (uint32_t slot = choices_.usual.size(); slot < choices_.size(); ++slot) consider(slot);
  }
  if (is_stranded_ && (best.standing >= Standing::kSilent || is_routed())) {
    flight_.context().dialling.NeedOneOf(choices_.usual, now);
    if (best.slot && choices_[*best.slot] != kSelf && !contacts[choices_[*best.slot]].is_open) return {};
  }
  return best;
}

// It awaits nobody.
void Call::MoveOn(Time now) {
  const FlightContext& context = flight_.context();
  const Pick next = Choose(now);
  if (!part_.empty() && next.standing >= Standing::kSilent)
    return MayYetHaveAWholeReply() ? Rest(now) : SettleForPart();
  const bool is_patient = outwaits_cut_ || AwaitsAFirstDial();
  const bool has_nobody = !next.slot || (next.standing >= Standing::kSilent && HaveAllRefused());
  // A server that ran out of time was given nearly all of it.
  if (has_nobody && ((now >= give_up_at_ && !is_patient) || refusal_.code() == Code::kDeadlineExceeded))
    return End(State::kFailed);
  if (std::exchange(must_pay_, false) && part_.empty()) {
    if (!next.slot || !context.defences || !PayForHedge(now)) return End(State::kFailed);
    context.counters.hedges.Add();
  }
  if (next.slot && !(flight_.gives_way() && IsLongLost(now))) return SendTo(*next.slot, now);
  Rest(now);
  if (next.slot) act_at_ = now;
}

void Call::Rest(Time now) {
  if (rests_until_ == Time()) rests_until_ = now + tuning::kRetryInterval;
  act_at_ = std::min(rests_until_, now < give_up_at_ ? give_up_at_ : kNever);
}

// While lookups are held back, a hedge would only take the place of one.
bool Call::PayForHedge(Time now) {
  return DecodeShare(flight_.share_sent()) == 1 && !flight_.context().pacing.HasWindow(now) &&
         flight_.context().hedging.Spend(wait_.kind, wait_.bytes, flight_.deadline() - now, now);
}

// Not if it has just said that its own queue would take much of the time that is left.
bool Call::CouldAnswer(PeerId peer, Time now) const {
  if (peer == kSelf) return true;
  const Contacts::Contact& contact = flight_.context().contacts[peer];
  return now - contact.heard_at >= tuning::kLongestStep || 2 * contact.queue < flight_.deadline() - now;
}

// While one reply is awaited, the others lie unread. So the thread wakes as soon as they could matter, if
// that one is a router's, or if there would be no time for a hedge otherwise.
Time Call::HedgeAt(Time now) const {
  const FlightContext& context = flight_.context();
  if (!context.defences) return kNever;
  Hedging::Wait wait = wait_;
  wait.half_answered_at = now;
  const Time soonest = context.hedging.DueAt(wait);
  wait.half_answered_at = flight_.half_answered_at();
  const Time due = context.hedging.DueAt(wait);
  return now < soonest && (is_routed() || due > context.hedging.LastChance(wait)) ? soonest : due;
}

void Call::Hedge(Time now) {
  const FlightContext& context = flight_.context();
  bool are_all_broken = true;
  bool is_one_only_unhealthy = false;
  for (uint64_t late = awaited_; late != 0; late &= late - 1) {
    const PeerId peer = choices_[std::countr_zero(late)];
    if (peer == kSelf) {
      are_all_broken = false;
      continue;
    }
    context.contacts.NoteLapse(peer, now, /*straggles=*/flight_.half_answered_at() != kNever);
    const Contacts::Contact& contact = context.contacts[peer];
    const Time sent = context.contacts.AttemptOf(peer, *this).sent;
    if (!context.contacts.Lacks(peer, now) && !contact.IsSilentAfter(now - sent, now)) {
      are_all_broken &= contact.says_unhealthy();
      is_one_only_unhealthy = true;
    }
    // It gets the chance to say that it is only busy.
    if (now - std::max(sent, contact.heard_at) >= tuning::kSilence / 2) context.contacts.Probe(peer, now);
  }
  const Pick next = Choose(now);
  // When all are cut off, they are late for the usual reasons.
  if (is_one_only_unhealthy && next.standing == Standing::kUnhealthy) are_all_broken = false;
  if (next.slot && (are_all_broken || (CouldAnswer(choices_[*next.slot], now) && PayForHedge(now)))) {
    context.counters.hedges.Add();
    return SendTo(*next.slot, now);
  }
  // On a grid, so that one turn serves all the calls that are stuck in a queue.
  act_at_ = rests_until_ = now + tuning::kRetryInterval - (now.time_since_epoch() % tuning::kRetryInterval);
}

void Call::SendTo(uint32_t slot, Time now) {
  const FlightContext& context = flight_.context();
  const PeerId peer = choices_[slot];
  const bool is_to_a_router = is_routed() || slot >= choices_.usual.size();
  const Duration time = flight_.TimeFor(is_to_a_router, now);
  // The first may still be in a link's queue.
  message_ = message_.empty() ? flight_.rows().Encode(number_, time, flight_.PatienceFor(is_to_a_router),
                                                      flight_.share_sent())
                              : WithRemainingTime(message_, time);
  wait_ = {.kind = is_to_a_router ? PeerKind::kRouter : PeerKind::kNode,
           .bytes = flight_.rows().RowBytesOf(number_),
           .sent = now,
           .wanted_by = flight_.wanted_by(now)};
  if (asked_ == 0 || (awaited_ == 0 && now - history_.first_sent < kNeverSlow)) {
    history_.first_slot = slot;
    history_.first_sent = now;
  }
  history_.last_sent = now;
  last_slot_ = slot;
  asked_ |= Bit(slot);
  awaited_ |= Bit(slot);
  if (peer == kSelf) {
    flight_.RelayToSelf(message_, *this, slot, now);
  } else {
    const Contacts::Contact& contact = context.contacts[peer];
    if (!contact.attempts.empty() && contact.attempts.back().sent == now)
      wait_.bytes += contact.attempts.back().bytes;
    wait_.usual = contact.usual;
    wait_.queue = contact.queue;
    wait_.is_crowded =
        std::ranges::any_of(choices_.usual, [&](PeerId each) { return context.contacts[each].is_crowded; });
    context.contacts.Send(peer,
                          {.asker = this,
                           .slot = slot,
                           .is_owed_rows = flight_.is_owed_rows(),
                           .bytes = wait_.bytes,
                           .shard = is_to_a_router ? kAnyShard : shard_,
                           .started = flight_.started(),
                           .time = flight_.time()},
                          message_, now);
  }
  rests_until_ = {};
  act_at_ = HedgeAt(now);
}

void Call::OnReply(uint32_t slot, PeerId peer, Frame reply, Time now) {
  if (state_ != State::kOpen) return;  // the reader's own reply cannot be abandoned
  awaited_ &= ~Bit(slot);
  const Result<ShardReplyHeader> header =
      flight_.Hear(peer, reply, Load<ShardCallHeader>(message_.data()), this, now);
  if (!header.ok()) return OnRefused(slot, header.status(), now);
  history_.answered_at = reply.arrived;
  if ((header->flags & ShardReplyHeader::kPartial) != 0) {
    has_new_part_ = true;
    KeepPart(*header, std::move(reply.payload));
    return OnRefused(slot, {Code::kUnavailable, "it lacks some of the rows"}, now);
  }
  // If it is superseded, the flight starts again.
  const Status taken = flight_.rows().Accept(number_, std::move(reply.payload)).status();
  if (!taken.ok()) return OnRefused(slot, taken, now);
  if (awaited_ != 0 && slot == last_slot_) flight_.context().hedging.OnHedgeWon(wait_.kind);
  End((header->flags & ShardReplyHeader::kSuperseded) != 0 ? State::kFailed : State::kAnswered);
}

void Call::OnRefused(uint32_t slot, const Status& why, Time now) {
  refused_by_ |= Bit(slot);
  ever_refused_by_ |= Bit(slot);
  // If the routers are only slow, that this reader has yet to dial a shard does not make it unavailable.
  const bool are_routers_slow = awaited_ != 0 || refusal_.code() == Code::kDeadlineExceeded;
  if (choices_[slot] != kSelf || why.reason() != kShardIsBeingDialled || !are_routers_slow) refusal_ = why;
  flight_.NoteNews();
  if (IsTheCallersFault(why) || IsOverLimit(why))
    return part_.empty() ? End(State::kFailed) : SettleForPart();
  const PeerId peer = choices_[slot];
  if (peer == kSelf) own_refusal_ = why.message();
  must_pay_ = IsForLoad(why) && (peer == kSelf || !flight_.context().contacts[peer].says_unhealthy());
  if (!must_pay_ && (peer == kSelf || !flight_.context().contacts.IsOnlyLagging(peer, why, now)))
    lacked_by_ |= Bit(slot);
  must_pay_ &= awaited_ == 0;
}

void Call::OnLost(uint32_t slot, const Status& why, bool was_silent) {
  awaited_ &= ~Bit(slot);
  refusal_ = {Code::kUnavailable, why.message()};
  outwaits_cut_ |= was_silent;
  flight_.NoteNews();
}

void Call::KeepPart(const ShardReplyHeader& header, Bytes reply) {
  const ByteSpan statuses = ByteSpan(reply).last(std::min<size_t>(reply.size(), header.id_count));
  const size_t lacks = std::ranges::count(statuses, static_cast<std::byte>(RowStatus::kUnavailable));
  if (lacks >= part_lacks_) return;
  part_ = std::move(reply);
  part_lacks_ = lacks;
}

void Call::SettleForPart() {
  if (part_.empty()) return;
  End(flight_.rows().Accept(number_, std::exchange(part_, {})).ok() ? State::kAnswered : State::kFailed);
}

void Call::End(State state) {
  if (state == State::kFailed) refusal_ = WhyUnanswered();
  state_ = state;
  Abandon();
  act_at_ = kNever;
  part_ = {};
  flight_.OnCallEnded(number_, state == State::kAnswered);
}

void Call::Abandon() {
  for (; awaited_ != 0; awaited_ &= awaited_ - 1) {
    if (const PeerId peer = choices_[std::countr_zero(awaited_)]; peer != kSelf)
      flight_.context().contacts.Abandon(peer, *this, is_answered());
  }
}

Status Call::WhyUnanswered() const {
  // The version is in the view, so a server that lacks it is only behind.
  if (refusal_.code() == Code::kVersionUnavailable || refusal_.code() == Code::kCorrupt) {
    if (awaited_ == 0 || HaveAllRefused()) return {Code::kUnavailable, refusal_.message()};
  }
  // One router's word that a shard is out of reach says more than the wait for the next.
  const bool is_told =
      !refusal_.ok() &&
      (awaited_ == 0 || HaveAllRefused() || IsTheCallersFault(refusal_) || IsOverLimit(refusal_) ||
       (refusal_.code() == Code::kUnavailable && (is_routed() || flight_.gives_way())));
  if (is_told) return refusal_;
  if (awaited_ != 0 || state_ == State::kUnsent)
    return {Code::kDeadlineExceeded, "no reply before the deadline"};
  return {Code::kUnavailable, "none can be reached"};
}

std::optional<PeerId> Call::OnlyAwaited() const {
  if (!std::has_single_bit(awaited_) || choices_[std::countr_zero(awaited_)] == kSelf) return std::nullopt;
  return choices_[std::countr_zero(awaited_)];
}

bool Call::HaveAllRefused() const {
  const Contacts& contacts = flight_.context().contacts;
  for (uint32_t slot = 0; slot < choices_.usual.size(); ++slot) {
    if (contacts[choices_[slot]].is_open && (ever_refused_by_ & Bit(slot)) == 0) return false;
  }
  return ever_refused_by_ != 0;
}

bool Call::IsOutOfReach() const {
  const Contacts& contacts = flight_.context().contacts;
  return std::ranges::none_of(choices_.usual, [&](PeerId peer) { return contacts[peer].is_open; });
}

bool Call::IsAnyInFirstDial() const {
  const Dialling& dialling = flight_.context().dialling;
  return std::ranges::any_of(choices_.usual, [&](PeerId peer) { return dialling.MayOpenSoon(peer); });
}

// A server that is slow to greet has not failed. A router tells its caller so, who may have other routers.
bool Call::AwaitsAFirstDial() const {
  return flight_.awaits_first_dials() && (refusal_.reason() == kShardIsBeingDialled || IsAnyInFirstDial());
}

// From a server that it has yet to reach. Of routers, only the few that the reader keeps count.
bool Call::MayYetHaveAWholeReply() const {
  const Dialling& dialling = flight_.context().dialling;
  return flight_.awaits_first_dials() && std::ranges::any_of(choices_.usual, [&](PeerId peer) {
           return dialling.MayOpenSoon(peer) && (!is_routed() || dialling.IsWanted(peer));
         });
}

bool Call::AwaitsOnlySilence(Time now) const {
  const Contacts& contacts = flight_.context().contacts;
  return std::ranges::all_of(
      choices_.usual, [&](PeerId peer) { return !contacts[peer].is_open || contacts[peer].IsStalled(now); });
}

// Each has been silent or unreachable for as long as the call would wait, which may be since before it began.
bool Call::IsLongLost(Time now) const {
  const Dialling& dialling = flight_.context().dialling;
  const Time by = now - std::max(tuning::kSilence, give_up_at_ - history_.started);
  for (uint32_t slot = 0; slot < choices_.size(); ++slot) {
    const PeerId peer = choices_[slot];
    if (peer == kSelf) {
      if ((lacked_by_ & Bit(slot)) == 0) return false;
      continue;
    }
    const bool is_last_resort = slot >= choices_.usual.size();
    const bool is_of_no_use = is_last_resort && ((lacked_by_ & Bit(slot)) != 0 || !dialling.HasTried(peer));
    if (!is_of_no_use && dialling.LostSince(peer, now) > by) return false;
  }
  return !AwaitsAFirstDial();
}

}  // namespace sheaf
