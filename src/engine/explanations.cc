#include "engine/explanations.h"

#include <algorithm>

#include "calls/call_explainer.h"
#include "flight/delay_text.h"
#include "model/refusals.h"

namespace sheaf {
namespace {

using Call = PendingBatch::Call;

// A delay in the reader itself is part of an error once it is this share of the deadline.
constexpr int kDeadlinePerNotableDelay = 8;
constexpr Duration kSlowReportInterval = 1s;

uint32_t Microseconds(Duration duration) { return std::clamp<int64_t>(duration / 1us, 0, UINT32_MAX); }

std::string Whom(const Call& call) {
  return call.is_routed() ? "through routers" : Cat("replicas of shard ", call.shard);
}

std::string OwnDelays(const PendingBatch& batch, const PendingLookup& lookup, Duration least) {
  std::string text;
  if (const Duration queued = batch.started() - lookup.arrived; queued >= least) {
    text += Cat("; it waited ", DurationText(queued), " in this process before its calls left",
                lookup.superseded ? ", since a new version made it start again" : "");
  }
  if (const Duration stall = batch.timings.stall; stall >= least)
    text += Cat("; this process's thread ran at least ", DurationText(stall), " late");
  return text;
}

// A call that the member needs and that has had no whole answer, or null.
const Call* LackedBy(const PendingBatch& batch, size_t member) {
  const Call* lacking = nullptr;
  batch.rows().AnyCallOf(member, [&](uint32_t number) {
    if (!batch.calls()[number].is_answered()) lacking = &batch.calls()[number];
    return lacking != nullptr;
  });
  return lacking;
}

std::string Trace(const PendingBatch& batch, const Answered& answered, Time now) {
  if (const Status& status = answered.answer->status(); !status.ok()) return status.ToString();
  const std::string own = OwnDelays(batch, answered.lookup, 1ms);
  if (const Call* lacking = LackedBy(batch, answered.member))
    return Cat("partial: ", WhyUnanswered(batch, *lacking, now).message(), own);
  const PendingBatch::Timings& timings = batch.timings;
  if (timings.last_call == nullptr) return Cat("all from the cache", own);
  const Call& last = *timings.last_call;
  const CallExplainer explainer(batch.context().caller);
  const std::string others = explainer.AccountOf(last, now, timings.last_peer);
  const std::string from = explainer.NameOf(timings.last_peer);
  // A hedge left later than the batch's calls did, so the time is not its server's.
  if (!others.empty())
    return Cat(Whom(last), ": ", others, "; ", from, " was asked too, and answered",
               ServerDelayText(timings.last_delays), own);
  return Cat(Whom(last), ": the last reply, from ", from, ", ",
             ReplyDelayText(now - batch.started(), timings.last_delays), own);
}

}  // namespace

Status WhyUnanswered(const PendingBatch& batch, const Call& call, Time now) {
  const Status ended = call.outcome.value_or(Status(Code::kDeadlineExceeded, "no reply before the deadline"));
  const std::string account =
      HedgedCaller::IsFinal(ended.code()) ? "" : CallExplainer(batch.context().caller).AccountOf(call, now);
  // One router's word that a shard is out of reach says more than the wait for the next router.
  const bool lacks_shard = call.is_routed() && ended.code() == Code::kDeadlineExceeded &&
                           HedgedCaller::LastRefusalOf(call) == Code::kUnavailable;
  const bool is_for_the_client = ended.reason() == kShardIsSilent || ended.reason() == kShardIsBeingDialled;
  return Status(lacks_shard ? Code::kUnavailable : ended.code(), account.empty() ? ended.message() : account,
                is_for_the_client ? Reason::kNone : ended.reason())
      .Within(Whom(call));
}

Status WhyUnconfirmed(const PendingBatch& batch, Time now) {
  const Status why = batch.word() == Word::kDoubted
                         ? Status(Code::kDeadlineExceeded, "only a cut-off server answered in time")
                     : !batch.questions().empty() ? WhyUnanswered(batch, batch.questions().front(), now)
                     : !batch.calls().empty()     ? WhyUnanswered(batch, batch.calls().front(), now)
                                                  : Status(Code::kUnavailable, "none can be reached");
  return Reworded(why, why.message(), "; so no server has said that version ", batch.version().number(),
                  batch.need() == Need::kCurrent ? " is current" : " is retained");
}

AnswerPtr FailureOf(const PendingBatch& batch, const PendingLookup& lookup, const Status& why) {
  const Duration notable = (lookup.deadline - lookup.arrived) / kDeadlinePerNotableDelay;
  return FailedAnswer(Reworded(why, why.message(), OwnDelays(batch, lookup, notable)));
}

RouterDelays DelaysOf(const PendingBatch& batch, const PendingBatch::Entry& entry, const Answer& answer,
                      Time now) {
  const PendingBatch::Timings& timings = batch.timings;
  RouterDelays delays{.queued_us = Microseconds(batch.started() - entry.lookup.arrived),
                      .called_us = Microseconds(now - batch.started()),
                      .stalled_us = Microseconds(timings.stall),
                      .shard = timings.last_call != nullptr ? timings.last_call->shard : kAnyShard,
                      .node_waited_us = timings.last_delays.waited_us};
  if (const Call* lacking = answer.complete() ? nullptr : LackedBy(batch, entry.member)) {
    delays.shard = lacking->shard;
    delays.unanswered = 1;
    delays.node_waited_us = 0;
  }
  return delays;
}

LookupTiming TimingOf(const PendingBatch& batch, const PendingBatch::Entry& entry, Time now) {
  const PendingBatch::Timings& timings = batch.timings;
  const auto& [waited_us, router] = timings.last_delays;
  LookupTiming timing{
      .total = Microseconds(now - entry.lookup.arrived) * 1us,
      .queued = Microseconds(batch.started() - entry.lookup.arrived) * 1us,
      .server_queued = (int64_t{std::max(waited_us, router.queued_us)} + router.node_waited_us) * 1us};
  // `now` may be the start of the turn, and so earlier than the calls or the reply.
  timing.total = std::max(timing.total, timing.queued + timing.server_queued);
  const CallExplainer explainer(batch.context().caller);
  std::vector<bool> is_needed(batch.calls().size());
  batch.rows().AnyCallOf(entry.member, [&](uint32_t number) {
    is_needed[number] = true;
    return false;
  });
  batch.AnyCall([&](const Call& call) {
    if (!call.number || is_needed[*call.number]) timing.hedges += CallExplainer::HedgesOf(call);
    return false;
  });
  if (const Call* lacking = LackedBy(batch, entry.member)) {
    timing.slowest_peer = explainer.SlowestOf(*lacking, now);
  } else if (timings.last_call != nullptr) {
    timing.slowest_peer = explainer.SlowestOf(*timings.last_call, now, timings.last_peer);
  }
  return timing;
}

std::optional<std::string> SlowLookups::Report(const PendingBatch& batch, const Answered& answered,
                                               Time now) {
  const PendingLookup& lookup = answered.lookup;
  ++unreported_;
  if (now < next_at_) return std::nullopt;
  next_at_ = now + kSlowReportInterval;
  const uint64_t others = std::exchange(unreported_, 0) - 1;
  return Cat("slow lookup of ", lookup.request.ids.size(), " IDs, ", DurationText(now - lookup.arrived),
             " of ", DurationText(lookup.deadline - lookup.arrived),
             others > 0 ? Cat(" (and ", others, " more since the last line)") : "", ": ",
             Trace(batch, answered, now));
}

}  // namespace sheaf
