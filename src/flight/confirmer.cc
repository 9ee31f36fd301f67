#include "flight/confirmer.h"

#include <algorithm>

#include "flight/accounts.h"
#include "flight/flight.h"
#include "model/refusals.h"

namespace sheaf {

Confirmer::Confirmer(Flight& flight, Time now) : flight_(flight), give_up_at_(flight.GiveUpAt(now)) {}

Confirmer::~Confirmer() {
  for (const Question& question : questions_) {
    if (question.is_open) flight_.context().contacts.Abandon(question.peer, *this);
  }
}

void Confirmer::NoteDoubter(PeerId peer, Time now) {
  flight_.context().vain_questions.Note(peer, flight_.version().number(), flight_.need(), now);
  if (!HasAsked(peer)) questions_.push_back({.peer = peer, .is_open = false});
}

bool Confirmer::HasAsked(PeerId peer) const {
  for (size_t i = 0; i < questions_.size(); ++i) {
    if (questions_[i].peer == peer && (i >= round_begins_ || questions_[i].is_open)) return true;
  }
  return false;
}

void Confirmer::Ask(PeerId peer, uint32_t shard, Time now, bool is_hedge) {
  const Bytes call = flight_.rows().EncodeQuestion(shard, flight_.TimeFor(shard == kAnyShard, now),
                                                   flight_.PatienceFor(shard == kAnyShard));
  const auto slot = static_cast<uint32_t>(questions_.size());
  questions_.push_back({peer, true, now, Load<ShardCallHeader>(call.data())});
  last_kind_ = flight_.context().contacts[peer].kind;
  if (!is_hedge) flight_.context().hedging.Earn(last_kind_, 1);
  (is_hedge ? flight_.context().counters.hedges : flight_.context().counters.calls).Add();
  flight_.context().contacts.Send(peer, {.asker = this, .slot = slot, .is_owed_rows = flight_.is_owed_rows()},
                                  call, now);
}

void Confirmer::Advance(Time now) {
  if (IsOverLimit(shed_) || IsTheCallersFault(refusal_) || now >= flight_.deadline()) {
    is_hopeful_ = false;
    act_at_ = kNever;
    return;
  }
  flight_.word() == Word::kNone ? AskTheNext(now) : AskAllWhoMayKnowBetter(now);
}

void Confirmer::AskTheNext(Time now) {
  const FlightContext& context = flight_.context();
  const bool awaits_one = std::ranges::any_of(questions_, &Question::is_open);
  if (awaits_one && questions_.back().is_open) {
    if (now < act_at_) return;
    // Until then, asking another is a hedge.
    const Time free_at = questions_.back().sent + flight_.QuestionInterval();
    if (now < free_at &&
        !(context.defences && context.hedging.Spend(last_kind_, 0, flight_.deadline() - now, now))) {
      act_at_ = free_at;
      return;
    }
  }
  if (!awaits_one && now >= act_at_ && !questions_.empty() &&
      now - questions_.back().sent >= tuning::kRetryInterval)
    round_begins_ = questions_.size();

  struct Server {
    PeerId peer;
    uint32_t shard;
  };
  std::optional<Server> best;
  Standing best_standing = Standing::kClosed;
  std::vector<PeerId> closed;
  bool awaits_a_dial = false;
  context.paths.ForEachServer(flight_.ranking(), flight_.lane(), now, [&](PeerId peer, uint32_t shard) {
    if (shard == kAnyShard && flight_.skips_routers()) return true;
    const Standing standing = context.contacts.Consider(peer, now);
    if (standing < best_standing && !HasAsked(peer)) {
      best = {peer, shard};
      best_standing = standing;
    }
    if (standing == Standing::kClosed && closed.size() < Choices::kMostLastResorts) closed.push_back(peer);
    awaits_a_dial |= context.dialling.FirstDialledAt(peer) != kNever;
    return best_standing != Standing::kTrusted;
  });
  if (best_standing >= Standing::kSilent) context.dialling.NeedOneOf(closed, now);
  if (best && !context.contacts[best->peer].is_open) best.reset();
  const bool has_time = now < give_up_at_ || (awaits_a_dial && flight_.awaits_first_dials()) ||
                        (outwaits_cut_ && !flight_.gives_way());
  // After a refusal for load, each further question costs a hedge.
  const bool may_ask =
      best && (has_time || round_begins_ == 0) &&
      (shed_.ok() || context.hedging.Spend(PeerKind::kNode, 0, flight_.deadline() - now, now));
  if (may_ask) Ask(best->peer, best->shard, now, /*is_hedge=*/awaits_one);
  is_hopeful_ = may_ask || awaits_one || (has_time && shed_.ok());
  const Time late_at = context.hedging.DueAt(
      {.kind = last_kind_, .sent = now, .wanted_by = flight_.wanted_by(now), .half_answered_at = now});
  act_at_ = may_ask ? std::min(late_at, now + flight_.QuestionInterval()) : now + tuning::kRetryInterval;
}

void Confirmer::AskAllWhoMayKnowBetter(Time now) {
  const FlightContext& context = flight_.context();
  const Contacts& contacts = context.contacts;
  // Those that have just turned out to be in doubt no longer count as enough.
  if (!flight_.skips_routers()) context.dialling.DialRouters(now);
  // A router that has just said that it is cut off or behind would only hold the question.
  const auto would_hold = [&](PeerId peer) {
    const Contacts::Contact& contact = contacts[peer];
    return contact.kind == PeerKind::kRouter && contact.says_unhealthy() &&
           contact.said != Health::kInDoubt && now - contact.heard_at < tuning::kSilence;
  };
  size_t awaited = 0;  // of those that seemed healthy, and are not late
  is_hopeful_ = awaits_a_new_server_ = false;
  for (const Question& question : questions_) {
    const Standing standing = contacts.StandingOf(question.peer, now);
    is_hopeful_ |= question.is_open && standing < Standing::kSilent && !would_hold(question.peer);
    awaits_a_new_server_ |= question.is_open && context.dialling.IsNew(question.peer, now);
    awaited += question.is_open && standing == Standing::kTrusted ? 1 : 0;
  }
  context.paths.ForEachServer(flight_.ranking(), flight_.lane(), now, [&](PeerId peer, uint32_t shard) {
    if ((shard == kAnyShard && flight_.skips_routers()) || HasAsked(peer)) return true;
    const Standing standing = context.contacts.Consider(peer, now);
    awaits_a_new_server_ |= standing != Standing::kUnhealthy && context.dialling.IsNew(peer, now);
    if (standing >= Standing::kSilent) return true;
    if (standing == Standing::kUnhealthy) {
      if (would_hold(peer) ||
          context.vain_questions.Has(peer, flight_.version().number(), flight_.need(), now))
        return true;
      if (shard == kAnyShard) context.contacts.Probe(peer, now);
    }
    is_hopeful_ = true;
    if (standing != Standing::kTrusted || awaited++ < tuning::kOpinionsAtOnce) Ask(peer, shard, now);
    return true;
  });
  is_hopeful_ |= awaits_a_new_server_;
  // By then, those that it has asked may be late.
  act_at_ = is_hopeful_ ? now + std::max(tuning::kSoonestHedge, (now - flight_.doubted_at()) / 2) : kNever;
}

void Confirmer::OnReply(uint32_t slot, PeerId peer, Frame reply, Time now) {
  questions_[slot].is_open = false;
  flight_.NoteNews();
  const Status status =
      flight_.Hear(peer, reply, ShardCallHeader(questions_[slot].asked), nullptr, now).status();
  if (status.ok()) return;
  refusal_ = status;
  flight_.context().vain_questions.Note(peer, flight_.version().number(), flight_.need(), now);
  // A server that is in doubt itself could not have vouched. But it may hide news behind a caller's limit.
  if (IsOverLimit(status) || (status.code() == Code::kOverloaded && !MayBeStale(reply.health)))
    shed_ = status.Within(flight_.context().dialling.NameOf(peer));
}

void Confirmer::OnLost(uint32_t slot, const Status& why, bool was_silent) {
  outwaits_cut_ |= was_silent;
  questions_[slot].is_open = false;
  refusal_ = {Code::kUnavailable, why.message()};
  flight_.NoteNews();
}

std::optional<PeerId> Confirmer::OnlyAwaited() const {
  if (questions_.size() != 1 || !questions_.front().is_open) return std::nullopt;
  return questions_.front().peer;
}

std::vector<PeerId> Confirmer::Awaited() const {
  std::vector<PeerId> peers;
  for (const Question& question : questions_) {
    if (question.is_open) peers.push_back(question.peer);
  }
  return peers;
}

Status Confirmer::WhyUnanswered(Time now) const {
  if (!shed_.ok()) return shed_;
  if (IsTheCallersFault(refusal_)) return refusal_;
  const FlightContext& context = flight_.context();
  std::vector<PeerId> peers;
  for (const Question& question : questions_) {
    if (std::ranges::count(peers, question.peer) == 0) peers.push_back(question.peer);
  }
  const uint64_t asked = peers.size() < 64 ? (uint64_t{1} << peers.size()) - 1 : ~uint64_t{0};
  context.paths.ForEachServer(flight_.ranking(), flight_.lane(), now, [&](PeerId peer, uint32_t /*shard*/) {
    if (std::ranges::count(peers, peer) == 0 && context.dialling.HasTried(peer)) peers.push_back(peer);
    return peers.size() < Choices::kMostLastResorts;
  });
  peers.resize(std::min(peers.size(), Choices::kMostUsual));
  const bool is_late = refusal_.code() == Code::kDeadlineExceeded ||
                       (refusal_.ok() && std::ranges::any_of(questions_, &Question::is_open));
  const std::string account = AccountOfServers(context, {.usual = peers}, asked, asked, now);
  return {is_late ? Code::kDeadlineExceeded : Code::kUnavailable,
          account.empty() ? "none can be reached" : account};
}

}  // namespace sheaf
