#include "engine/inquiry.h"

#include <algorithm>

#include "engine/explanations.h"
#include "model/caller_messages.h"

namespace sheaf {
namespace {

constexpr Duration kLongestDoubt = 5s;

bool WasShed(const Inquiry::Call& call) { return call.outcome && call.outcome->code() == Code::kOverloaded; }

}  // namespace

Inquiry::Inquiry(PendingBatch& batch)
    : batch_(batch),
      caller_(batch.context().caller),
      paths_(batch.context().paths),
      ask_at_(batch.started() + batch.QuestionInterval()) {}

Status Inquiry::OnWord(const Call& call, Word word, PeerId peer) {
  if (is_doubted()) doubters_.push_back(peer);
  if (is_doubted() && doubted_at_ == kNever) batch_.NoteNews();
  if (call.number || word == Word::kGiven || !caller_.AwaitsAHealthyPeer(call)) return {};
  return {Code::kUnavailable, "it is cut off, and another may know better"};
}

void Inquiry::OnRemoved(const Status& refusal, PeerId peer) {
  removal_ = refusal;
  overruler_ = peer;
  if (IsOverruled()) batch_.NoteNews();
}

Time Inquiry::NextStepAt(Time now) const {
  Time deadline = kNever;
  for (const PendingBatch::Entry& entry : batch_.entries()) {
    if (entry.lookup.done) deadline = std::min(deadline, entry.lookup.deadline);
  }
  const Time end = DoubtEnd(deadline);
  return end > now ? std::min(ask_at_, end) : ask_at_;
}

// Otherwise the reply to one of its own calls gives the word, or it fails for the lack of that reply.
bool Inquiry::NeedsQuestion(const PendingBatch::Entry& entry) const {
  if (!entry.lookup.done) return false;
  if (!entry.refusal.ok() || batch_.word() != Word::kNone) return true;
  // A router's caller takes any reply for the word, a partial one too. And a part may be all from the cache.
  if (entry.lookup.request.allow_partial && (entry.lookup.relayed || batch_.rows().HasCachedRows(entry.member)))
    return true;
  return !batch_.rows().AnyCallOf(entry.member, [](uint32_t) { return true; });
}

void Inquiry::AskIfDue(Time now) {
  const auto ends_all = [](const Call& call) {
    return call.outcome && (HedgedCaller::IsFinal(call.outcome->code()) || IsOverLimit(*call.outcome));
  };
  if (is_doubted()) doubted_at_ = std::min(doubted_at_, now);
  if (batch_.word() == Word::kGiven || now >= DoubtEnd(batch_.latest_deadline()) ||
      std::ranges::any_of(batch_.questions(), ends_all)) {
    ask_at_ = kNever;
    return;
  }
  if (now < ask_at_ && AwaitsWord(batch_.latest_deadline(), now)) return;
  ask_at_ = now + batch_.QuestionInterval();
  if (std::ranges::none_of(batch_.entries(), [&](const PendingBatch::Entry& entry) { return NeedsQuestion(entry); })) return;

  Call* question = AddQuestion(now);
  if (question == nullptr) return;
  if (batch_.calls().size() + batch_.questions().size() > 1) question->siblings = &later_questions_;
  batch_.Ask(*question, now);
  if (is_doubted() && wants_current()) SoundDoubters(now);
}

void Inquiry::SoundDoubters(Time now) {
  const auto sound = [&](uint32_t shard, std::span<const PeerId> peers) {
    for (const PeerId peer : peers) {
      if (!caller_.NeedsSounding(peer, now)) continue;
      caller_.Sound(peer, batch_.EncodeQuestion(shard, HedgedCaller::kSilence),
                    now);
    }
  };
  sound(kAnyShard, batch_.candidates().routers.front());
  for (uint32_t shard = 0; shard < batch_.candidates().by_shard.size(); ++shard)
    sound(shard, std::span(batch_.version().holders()[shard]).first(batch_.version().ReplicasOf(shard)));
}

Inquiry::Call* Inquiry::AddQuestion(Time now) {
  std::vector<uint32_t> asked;
  for (const Call& call : batch_.calls()) {
    if (is_doubted() && WasShed(call)) continue;  // a question may still be answered
    if (!call.is_routed() && !call.is_answered()) asked.push_back(call.shard);
  }
  for (const Call& question : batch_.questions()) {
    if (!question.is_answered()) asked.push_back(question.shard);
  }
  if (batch_.word() == Word::kNone) {
    const std::optional<uint32_t> shard = paths_.ChooseAny(batch_.version(), batch_.path().lane, asked, now);
    return shard ? &batch_.AddQuestion(*shard) : nullptr;
  }
  // Routers and nodes take turns, so that many of one kind cannot use up the time.
  const bool routers_first = batch_.questions().empty() || !batch_.questions().back().is_routed();
  auto opinion =
      paths_.ChooseSecondOpinion(batch_.version(), batch_.path().lane, asked, doubters_,
                                 {.routers_first = routers_first, .only_healthy = !wants_current()}, now);
  if (!opinion) return nullptr;
  Call& question = batch_.AddQuestion(opinion->shard);
  question.candidates = chosen_.emplace_back(std::move(opinion->peers));
  question.last_resorts = 0;
  return &question;
}

// When a lookup makes do with the word of a node that is cut off, so that its answer is still in time.
Time Inquiry::DoubtEnd(Time deadline) const {
  if (doubted_at_ >= deadline) return deadline;
  return doubted_at_ + std::min((deadline - doubted_at_) / 8 * 7, kLongestDoubt);
}

// A handshake can outlast a short deadline, which does not show that only cut-off servers are in reach. A
// router passes the doubt on instead.
bool Inquiry::IsDiallingForAnOpinion(Time now) const {
  if (!is_doubted() || paths_.in_router() || now - HedgedCaller::kSilence >= doubted_at_)
    return false;
  return std::ranges::any_of(batch_.questions(),
                             [&](const Call& call) { return caller_.HasANewCandidate(call, now); });
}

// A snapshot seeks no opinion from a server that is unhealthy.
bool Inquiry::NoneMayKnowBetter(const Call& question, Time now) const {
  return wants_current() ? caller_.NoneMayKnowBetter(question, now)
                         : caller_.AllJustSaidBroken(question, now);
}

// Whether a better word than it has may yet come.
bool Inquiry::AwaitsWord(Time deadline, Time now) const {
  if (batch_.word() == Word::kGiven) return false;
  if (batch_.word() == Word::kNone)
    return batch_.AnyCall(&Call::is_open);
  const auto may_know_better = [&](const Call& question) {
    // A router holds a question while it lacks a shard, and a node that lacks the copy keeps refusing it.
    const bool may_linger =
        question.is_routed() || HedgedCaller::LastRefusalOf(question) == Code::kVersionUnavailable;
    return question.is_open() && !(may_linger && NoneMayKnowBetter(question, now));
  };
  return std::ranges::any_of(batch_.questions(), may_know_better) && now < DoubtEnd(deadline);
}

// Such a shard is asked no question, since its reply will do as well.
bool Inquiry::CallsOneThatMayKnowBetter(Time now) const {
  return std::ranges::any_of(batch_.calls(), [&](const Call& call) {
    return call.is_open() && !call.is_routed() && std::ranges::any_of(call.candidates, [&](PeerId peer) {
             return wants_current() ? caller_.MayKnowBetter(peer, now) : caller_.IsUsable(peer, now);
           });
  });
}

bool Inquiry::Holds(const PendingLookup& lookup, Time now) const {
  if (now < lookup.deadline && (IsDiallingForAnOpinion(now) || AwaitsWord(lookup.deadline, now))) return true;
  return is_doubted() && now < DoubtEnd(lookup.deadline) && (IsOverruled() || CallsOneThatMayKnowBetter(now));
}

AnswerPtr Inquiry::ObjectionTo(const PendingLookup& lookup, Time now) const {
  if (!is_doubted()) return nullptr;
  if (IsOverruled()) return FailedAnswer(removal_);
  // Whoever shed a question is in reach, and may know better. But a router looks at the version before it
  // queues a call, though only after the caller's limit.
  for (const Call& question : batch_.questions()) {
    if (WasShed(question) &&
        (!question.is_routed() || IsOverLimit(*question.outcome) || !NoneMayKnowBetter(question, now)))
      return FailureOf(batch_, lookup, WhyUnanswered(batch_, question, now));
  }
  return nullptr;
}

bool Inquiry::HasWordFor(const PendingLookup& lookup, Time now) const {
  const bool is_too_late_to_ask = is_doubted() && !paths_.in_router() && doubted_at_ >= lookup.deadline;
  return batch_.word() != Word::kNone && !IsDiallingForAnOpinion(now) && !is_too_late_to_ask;
}

}  // namespace sheaf
