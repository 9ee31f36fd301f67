#include "engine/recovery.h"

#include <algorithm>

#include "batch/denial.h"
#include "engine/explanations.h"
#include "model/refusals.h"

namespace sheaf {
namespace {

using Reach = PathChooser::Reach;

constexpr Duration kLongestReviewInterval = 100ms;
constexpr Duration kWaitBeforeRefreshing = 20ms;
constexpr Duration kTimeToGoRoundRouters = 100ms;

}  // namespace

// What happens

Status Recovery::OnReply(Call& call, const ShardReplyHeader& header, Frame& reply, PeerId peer) {
  const bool is_part = (header.flags & ShardReplyHeader::kPartial) != 0;
  if (call.number && is_part) KeepPart(*call.number, header, std::move(reply.payload));
  if (call.number && !is_part) parts_.erase(*call.number);
  inquiry_.OnReply(header, peer);
  if (is_part && reply.health != Health::kServing && reply.health != Health::kInDoubt)
    return {Code::kUnavailable, "the router cannot reach the shards"};
  call.has_only_part = is_part;
  return {};
}

void Recovery::OnEnd(Call& call, const Status& ended) {
  if (call.number && parts_.contains(*call.number)) UsePart(*call.number, parts_[*call.number]);
  // The version is in the view, so a replica that lacks it is only behind.
  const bool behind = ended.code() == Code::kVersionUnavailable || ended.code() == Code::kCorrupt;
  if (behind) call.outcome = Status(Code::kUnavailable, ended.message());
  const bool is_unreachable = ended.code() == Code::kUnavailable && !context_.caller.IsEarly(call);
  if ((behind || is_unreachable) && !call.is_routed()) lost_shards_.push_back({call.shard, behind});
  if (!ended.ok()) batch_.NoteNews();
}

void Recovery::KeepPart(uint32_t call, const ShardReplyHeader& header, Bytes reply) {
  const ByteSpan statuses = ByteSpan(reply).last(std::min<size_t>(reply.size(), header.id_count));
  const size_t lacking = std::ranges::count(statuses, static_cast<std::byte>(RowStatus::kUnavailable));
  if (Part& part = parts_[call]; lacking < part.lacking) part = {std::move(reply), lacking};
}

// Only once nothing better can be waited for, since a batch that has given an answer replaces no reply.
void Recovery::UsePart(uint32_t call, Part& part) {
  // If it is refused, all of the call's rows are unavailable.
  if (!part.reply.empty()) (void)batch_.rows().Accept(call, std::exchange(part.reply, {}));
}

// What to do

std::optional<Recovery::StartAgain> Recovery::Decide(Time now, Answers& answered) {
  if (const std::optional<uint64_t> required = inquiry_.Review(now)) return StartAgain{*required};
  const std::vector<LostShard> lost = std::exchange(lost_shards_, {});
  for (const auto& [shard, refused] : lost)
    context_.paths.steering().OnShardLost(batch_.version(), shard, refused, now);
  const Reach way_round = WayRoundRouters(now);
  if (ShouldPlanAgain(now) || way_round == Reach::kNow) return StartAgain();
  awaits_nodes_ = way_round == Reach::kSoon;
  // Perhaps the replicas have moved, or the version has retired.
  if (now - batch_.started() >= kWaitBeforeRefreshing || !lost.empty() || RoutersLackTheVersion()) {
    context_.views.Refresh();
    const auto may_have_moved = [&](const Call& call) {
      return !call.is_routed() && context_.caller.IsOutOfReach(call) && !context_.caller.IsEarly(call);
    };
    if (batch_.AnyCall(may_have_moved)) context_.views.FindNodes();
  }
  Settle(now, answered);
  if (!batch_.empty() && AwaitsARouter() && context_.paths.ShouldLeaveRouters(now)) return StartAgain();
  return std::nullopt;
}

Reach Recovery::WayRoundRouters(Time now) {
  Steering& steering = context_.paths.steering();
  const VersionRoutes& version = batch_.version();
  if (batch_.AnyCall([](const Call& call) { return call.is_routed() && call.is_answered(); }))
    steering.OnRouterHasVersion(version);
  const bool are_behind =
      RoutersLackTheVersion() && steering.OnRoutersLackVersion(version, batch_.started(), now);
  const bool failed_trial = now >= EndOfTrial() &&
                            context_.paths.ReachOfDetour(version, batch_.rows().demand(), now) == Reach::kNow;
  if (!are_behind && !failed_trial && !RoutersLackAShard(now)) return Reach::kNone;
  steering.OnRoutersLackShard(now);
  const Reach reach = context_.paths.ReachOfDetour(version, batch_.rows().demand(), now);
  // Its next question goes to a node anyway.
  if (are_behind && !batch_.path().calls_a_router) return Reach::kNone;
  // With little time left, the routers' part or reason is worth more than another try.
  const bool has_time =
      batch_.earliest_deadline() - now > std::min(now - batch_.started(), kTimeToGoRoundRouters);
  return has_time ? reach : Reach::kNone;
}

bool Recovery::ShouldPlanAgain(Time now) {
  const bool router_lacks_shard = (batch_.flags() & ShardCallHeader::kAllowPartial) == 0 &&
                                  (router_awaits_a_shard_ || WasRefused(/*routed=*/true, Code::kUnavailable));
  if (router_lacks_shard) context_.paths.steering().OnRouterFailedACall(now);
  if (now >= batch_.earliest_deadline()) return false;  // that lookup is owed its reason
  if ((router_lacks_shard && batch_.waiting() > 1) || CallsRoutersThatMoved()) return true;
  const VersionRoutes& version = batch_.version();
  const bool holders_changed = context_.paths.routes().Find(version.manifest().id()).get() != &version;
  return holders_changed &&
         (WasRefused(/*routed=*/false, Code::kVersionUnavailable) || CallsAShardOutOfReach());
}

void Recovery::Settle(Time now, Answers& answered) {
  batch_.timings.stall = std::max(batch_.timings.stall, now - batch_.review_at());
  inquiry_.AskIfDue(now);
  if (now >= batch_.earliest_deadline()) {
    for (auto& [call, part] : parts_) UsePart(call, part);
  }
  for (PendingBatch::Entry& entry : batch_.entries()) {
    if (!entry.lookup.done) continue;
    if (AnswerPtr answer = AnswerOf(entry, now)) batch_.Give(entry, std::move(answer), now, answered);
  }
  const Duration waited = awaits_nodes_ ? 0ns : now - batch_.started();
  const Time end_of_trial = EndOfTrial();
  batch_.EndReview(std::min({now + std::clamp(waited, PendingBatch::kFirstReview, kLongestReviewInterval),
                             inquiry_.NextStepAt(now), end_of_trial > now ? end_of_trial : kNever}));
}

AnswerPtr Recovery::AnswerOf(const PendingBatch::Entry& entry, Time now) {
  const PendingLookup& lookup = entry.lookup;
  if (lookup.cancelled()) return CancelledAnswer(lookup);
  const bool has_time = now < lookup.deadline;
  if ((has_time && awaits_nodes_) || inquiry_.Holds(lookup, now)) return nullptr;
  if (AnswerPtr objection = inquiry_.ObjectionTo(lookup)) return objection;
  const bool has_word = inquiry_.HasWordFor(lookup, now);
  const auto fail = [&](const Status& why) { return FailureOf(batch_, lookup, why); };
  if (entry.refusal.code() == Code::kUnknownTable && has_word)
    return FailedAnswer(Denial(entry.refusal, lookup.if_current && batch_.word() != Word::kGiven));
  if (!entry.refusal.ok()) return has_word ? FailedAnswer(entry.refusal) : fail(WhyUnconfirmed(batch_, now));

  const Call* lacking = nullptr;
  if (!batch_.has_all_replies()) {
    const bool outwaits_failures = lookup.request.allow_partial && has_time;
    batch_.rows().AnyCallOf(entry.member, [&](uint32_t number) {
      const Call& call = batch_.calls()[number];
      if (call.is_answered()) return false;
      lacking = &call;
      return call.is_open() || !outwaits_failures;
    });
  }
  if (lacking != nullptr && lacking->is_open() && has_time) return nullptr;
  const bool may_be_partial = lookup.request.allow_partial && (has_word || !lookup.relayed);
  if (lacking != nullptr && !may_be_partial)
    return fail(lookup.relayed ? WhyUnrelayed(*lacking, now) : WhyUnanswered(batch_, *lacking, now));
  if (has_word) return batch_.rows().AnswerOf(entry.member);
  if (lacking != nullptr && batch_.word() == Word::kNone) return batch_.rows().EmptyAnswerOf(entry.member);
  return fail(WhyUnconfirmed(batch_, now));
}

Status Recovery::WhyUnrelayed(const Call& call, Time now) const {
  Status why = WhyUnanswered(batch_, call, now);
  const std::span replicas = call.usual_candidates();
  if (why.code() == Code::kUnavailable && context_.caller.IsOutOfReach(call) &&
      context_.caller.IsAnyInFirstDial(replicas))
    return {why.code(), why.message(), kShardIsBeingDialled};
  // If no shard has answered, the trouble may be the router's own.
  if (why.code() == Code::kDeadlineExceeded &&
      (batch_.calls().size() == 1 || batch_.AnyCall(&Call::is_answered)) &&
      context_.caller.AreSilent(replicas, (now - batch_.started()) / 2, now))
    return {why.code(), why.message(), kShardIsSilent};
  return why;
}

// What is so

Time Recovery::EndOfTrial() const {
  const auto is_awaited = [](const Call& call) { return call.is_routed() && call.is_open(); };
  if (!context_.paths.steering().AreRoutersOnTrial() || std::ranges::none_of(batch_.calls(), is_awaited))
    return kNever;
  return batch_.started() +
         std::min((batch_.earliest_deadline() - batch_.started()) * 2 / 5, HedgedCaller::kSilence);
}

bool Recovery::AwaitsARouter() const {
  return batch_.AnyCall([&](const Call& call) {
    return call.is_routed() && call.is_open() && (call.number || batch_.word() == Word::kNone);
  });
}

bool Recovery::WasRefused(bool routed, Code code) const {
  return std::ranges::any_of(batch_.calls(), [&](const Call& call) {
    return call.is_routed() == routed && !call.is_answered() && HedgedCaller::LastRefusalOf(call) == code;
  });
}

bool Recovery::RoutersLackAShard(Time now) const {
  if (awaits_nodes_) return true;
  return std::ranges::any_of(batch_.calls(), [&](const Call& call) {
    if (!call.is_routed()) return false;
    const Code ended = call.outcome ? call.outcome->code() : Code::kOk;
    // A router gives up this early only after it has waited for seconds.
    if (ended == Code::kDeadlineExceeded && batch_.latest_deadline() - now > HedgedCaller::kSilence)
      return true;
    const bool lacks = call.has_only_part ||
                       (!call.is_answered() && HedgedCaller::LastRefusalOf(call) == Code::kUnavailable);
    return lacks && (ended != Code::kOk || context_.caller.AllHaveRefused(call));
  });
}

bool Recovery::RoutersLackTheVersion() const {
  return batch_.AnyCall([&](const Call& call) {
    return call.is_routed() && !call.is_answered() &&
           HedgedCaller::LastRefusalOf(call) == Code::kVersionUnavailable &&
           (!call.is_open() || context_.caller.AllHaveRefused(call));
  });
}

bool Recovery::CallsAShardOutOfReach() const {
  return batch_.AnyCall(
      [&](const Call& call) { return !call.is_routed() && context_.caller.IsOutOfReach(call); });
}

bool Recovery::CallsRoutersThatMoved() const {
  const auto does = [&](const Call& call) {
    return call.is_routed() && !call.is_answered() && context_.caller.IsOutOfReach(call);
  };
  return batch_.AnyCall(does) &&
         context_.paths.CandidatesOf(batch_.version())->routers != batch_.candidates().routers;
}

}  // namespace sheaf
