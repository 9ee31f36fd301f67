#include "engine/inquiry.h"

#include <algorithm>

#include "calls/call_explainer.h"
#include "engine/explanations.h"
#include "model/caller_messages.h"

namespace sheaf {
namespace {

constexpr Duration kLongestDoubt = 5s;
constexpr Duration kShortestWaitForOpinions = 2ms;

}  // namespace

Inquiry::Inquiry(PendingBatch& batch)
    : batch_(batch), context_(batch.context()), ask_at_(batch.started() + batch.QuestionInterval()) {}

void Inquiry::OnReply(const ShardReplyHeader& header, PeerId peer) {
  const bool required = (header.flags & ShardReplyHeader::kSuperseded) != 0;
  if (required && !newer_) {
    batch_.NoteNews();
    newer_ = {.number = header.newest_version, .teller = peer};
  }
  if (!is_doubted() || required) return;
  doubters_.push_back(peer);
  if (doubted_at_ == kNever) batch_.NoteNews();
}

void Inquiry::OnRemoved(const Status& refusal, PeerId peer) {
  removal_ = {refusal, peer};
  if (is_doubted()) batch_.NoteNews();
}

std::optional<uint64_t> Inquiry::Review(Time now) {
  if (is_doubted() && !newer_) Consult(now);
  if (!newer_) return std::nullopt;
  const VersionPtr newest = context_.paths.routes().Newest();
  if (newer_->number > (newest ? newest->number() : 0)) FetchViewOf(newer_->teller);
  return newer_->number;
}

void Inquiry::Consult(Time now) {
  doubted_at_ = std::min(doubted_at_, now);
  findings_ = context_.opinions.Consult(batch_, doubters_, DoubtEnd(batch_.latest_deadline()), now);
  if (findings_.is_vouched) return batch_.NoteWordGiven();
  newer_ = findings_.newer;
  if (findings_.removal) removal_ = findings_.removal;
  if (removal_) FetchViewOf(removal_->teller);
}

void Inquiry::FetchViewOf(PeerId teller) const {
  context_.views.FetchFrom((*context_.paths.routes().peers)[teller].info.address);
}

Time Inquiry::NextStepAt(Time now) const {
  if (!is_doubted()) return ask_at_;
  // By then, those that it has asked may be late.
  Time next = now + std::max(kShortestWaitForOpinions, (now - doubted_at_) / 2);
  for (const PendingBatch::Entry& entry : batch_.entries()) {
    if (const Time end = DoubtEnd(entry.lookup.deadline); end > now) next = std::min(next, end);
  }
  return next;
}

// Otherwise the reply to one of its own calls gives the word, or it fails for the lack of that reply.
bool Inquiry::NeedsQuestion(const PendingBatch::Entry& entry) const {
  if (!entry.lookup.done) return false;
  if (!entry.refusal.ok()) return true;
  // A router's caller takes any reply for the word, a partial one too. And a part may be all from the cache.
  if (entry.lookup.request.allow_partial &&
      (entry.lookup.relayed || batch_.rows().HasCachedRows(entry.member)))
    return true;
  return !batch_.rows().AnyCallOf(entry.member, [](uint32_t) { return true; });
}

void Inquiry::AskIfDue(Time now) {
  const auto ends_all = [](const Call& call) {
    return call.outcome && (HedgedCaller::IsFinal(call.outcome->code()) || IsOverLimit(*call.outcome));
  };
  if (batch_.word() != Word::kNone || now >= batch_.latest_deadline() ||
      std::ranges::any_of(batch_.questions(), ends_all)) {
    ask_at_ = kNever;
    return;
  }
  const auto may_answer = [&](const Call& call) {
    return call.is_open() && !context_.caller.AllHaveRefused(call);
  };
  if (now < ask_at_ && batch_.AnyCall(may_answer)) return;
  ask_at_ = now + batch_.QuestionInterval();
  if (std::ranges::none_of(batch_.entries(), std::bind_front(&Inquiry::NeedsQuestion, this))) return;

  std::vector<uint32_t> asked;
  for (const Call& call : batch_.calls()) {
    if (!call.is_routed()) asked.push_back(call.shard);
  }
  for (const Call& question : batch_.questions()) asked.push_back(question.shard);
  const std::optional<uint32_t> shard =
      context_.paths.ChooseAny(batch_.version(), batch_.path().lane, asked, now);
  if (!shard) return;
  Call& question = batch_.AddQuestion(*shard);
  if (batch_.calls().size() + batch_.questions().size() > 1) question.siblings = &later_questions_;
  batch_.Ask(question, now);
}

// When a lookup makes do with the word of a node that is cut off, so that its answer is still in time.
Time Inquiry::DoubtEnd(Time deadline) const {
  if (doubted_at_ >= deadline) return deadline;
  return doubted_at_ + std::min((deadline - doubted_at_) / 8 * 7, kLongestDoubt);
}

// A handshake can outlast a short deadline, which does not show that only cut-off servers are in reach. A
// router passes the doubt on instead.
bool Inquiry::IsDiallingForAnOpinion(Time now) const {
  return is_doubted() && findings_.awaits_a_new_peer && !context_.paths.in_router() &&
         now - HedgedCaller::kSilence < doubted_at_;
}

bool Inquiry::Holds(const PendingLookup& lookup, Time now) const {
  if (batch_.word() == Word::kGiven || now >= lookup.deadline) return false;
  if (batch_.word() == Word::kNone) return batch_.AnyCall(&Call::is_open);
  return IsDiallingForAnOpinion(now) ||
         (now < DoubtEnd(lookup.deadline) && (removal_ || findings_.awaits_more));
}

AnswerPtr Inquiry::ObjectionTo(const PendingLookup& lookup) const {
  if (!is_doubted()) return nullptr;
  if (removal_) return FailedAnswer(removal_->why);
  const std::optional<SecondOpinions::Refusal>& shed = findings_.shed;
  return shed ? FailureOf(batch_, lookup,
                          shed->why.Within(CallExplainer(context_.caller).NameOf(shed->teller)))
              : nullptr;
}

bool Inquiry::HasWordFor(const PendingLookup& lookup, Time now) const {
  const bool is_too_late_to_ask =
      is_doubted() && !context_.paths.in_router() && doubted_at_ >= lookup.deadline;
  return batch_.word() != Word::kNone && !IsDiallingForAnOpinion(now) && !is_too_late_to_ask;
}

}  // namespace sheaf
