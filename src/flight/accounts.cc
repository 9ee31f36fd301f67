#include "flight/accounts.h"

#include <algorithm>

#include "base/text.h"
#include "flight/delay_text.h"
#include "model/refusals.h"

namespace sheaf {
namespace {

// How long a server's last late reply may stand for the calls that it has not answered yet.
constexpr Duration kRemarkLasts = 2s;
constexpr size_t kMostPeersNamed = 6;
// A delay in the reader itself is part of an error once it is this share of the deadline.
constexpr int kDeadlinePerNotableDelay = 8;
constexpr Duration kSlowReportInterval = 1s;

uint32_t Microseconds(Duration duration) { return std::clamp<int64_t>(duration / 1us, 0, UINT32_MAX); }

bool Has(uint64_t mask, size_t slot) { return ((mask >> slot) & 1) != 0; }

std::string_view WordOf(Health health) {
  switch (health) {
    case Health::kOverloaded:
      return "says that it is overloaded";
    case Health::kBehind:
      return "says that it is behind";
    case Health::kCutOff:
      return "says that it is cut off";
    case Health::kInDoubt:
      return "says that its nodes are cut off";
    default:
      return "says that it is unhealthy";
  }
}

std::string TextOf(const Remark& remark) {
  if (remark.refusal.empty()) return Cat("a recent reply ", ReplyDelayText(remark.latency, remark.delays));
  return Cat("it last said, after ", DurationText(remark.latency), ": [", remark.refusal, "]");
}

std::string NameOf(const FlightContext& context, PeerId peer) {
  return peer == kSelf ? "the shards themselves" : context.dialling.NameOf(peer);
}

std::string Whom(const Call& call) {
  return call.is_routed() ? "through routers" : Cat("replicas of shard ", call.shard());
}

std::string AccountOf(const Flight& flight, const Call& call, Time now,
                      std::optional<PeerId> answerer = std::nullopt) {
  return AccountOfServers(flight.context(), call.choices(), call.asked(), call.ever_refused_by(), now,
                          answerer);
}

std::string OwnDelays(const Flight& flight, const PendingLookup& lookup, Duration least) {
  std::string text;
  if (const Duration queued = flight.started() - lookup.arrived; queued >= least) {
    text += Cat("; it waited ", DurationText(queued), " in this process before its calls left",
                lookup.superseded ? ", since a new version made it start again" : "");
  }
  if (const Duration stall = flight.timings().stall; stall >= least)
    text += Cat("; this process's thread ran at least ", DurationText(stall), " late");
  return text;
}

// The one that it waited for longest, even if another answered in the end.
std::string SlowestOf(const Flight& flight, const Call& call, Time now, std::optional<PeerId> answerer) {
  const Contacts& contacts = flight.context().contacts;
  std::optional<PeerId> slowest;
  for (size_t slot = 0; slot < call.choices().size(); ++slot) {
    const PeerId peer = call.choices()[slot];
    if (!Has(call.asked(), slot) || peer == answerer || peer == kSelf) continue;
    if (!slowest || contacts[peer].Silence(now) > contacts[*slowest].Silence(now)) slowest = peer;
  }
  if (!slowest) slowest = answerer;
  return slowest ? NameOf(flight.context(), *slowest) : "";
}

std::string Trace(const Flight& flight, const Answered& answered, Time now) {
  if (const Status& status = answered.answer->status(); !status.ok()) return status.ToString();
  const std::string own = OwnDelays(flight, answered.lookup, 1ms);
  if (const Call* lacked = flight.LackedBy(answered.member))
    return Cat("partial: ", WhyLacked(flight, *lacked, answered.lookup, now).message(), own);
  const Flight::Timings& timings = flight.timings();
  if (!timings.last_peer) return Cat("all from the cache", own);
  const std::string from = NameOf(flight.context(), *timings.last_peer);
  const std::string reply = ReplyDelayText(now - flight.started(), timings.last_delays);
  if (timings.last_call == nullptr)
    return Cat("confirming its version: the reply from ", from, " ", reply, own);
  const Call& last = *timings.last_call;
  const std::string others = AccountOf(flight, last, now, timings.last_peer);
  if (others.empty()) return Cat(Whom(last), ": the last reply, from ", from, ", ", reply, own);
  // A hedge left later than the flight's calls did, so the time is not its server's.
  return Cat(Whom(last), ": ", others, "; ", from, " was asked too, and answered",
             ServerDelayText(timings.last_delays), own);
}

// What a router tells its caller of a shard, so that it knows whether to wait or to go elsewhere.
Reason ReasonForCaller(const Flight& flight, const Call& call, Code code, Time now) {
  if (code == Code::kUnavailable && call.IsOutOfReach() && call.IsAnyInFirstDial())
    return kShardIsBeingDialled;
  // If no shard has answered, the trouble may be the router's own.
  const bool others_answer =
      flight.calls().size() == 1 || std::ranges::any_of(flight.calls(), &Call::is_answered);
  const bool is_silent = std::ranges::all_of(call.choices().usual, [&](PeerId peer) {
    const Contacts::Contact& contact = flight.context().contacts[peer];
    return !contact.is_open || flight.context().contacts.Lacks(peer, now) ||
           (contact.IsStalled(now) && contact.Silence(now) >= (now - flight.started()) / 2);
  });
  // No queue is so long, whatever else its nodes answer. The caller's other lookups must not fail with this
  // one.
  const bool is_hung = now - flight.started() >= 8 * tuning::kSilence;
  return code == Code::kDeadlineExceeded && others_answer && (is_silent || is_hung) ? kShardIsSilent
                                                                                    : Reason::kNone;
}

}  // namespace

PeerCondition ConditionOf(const FlightContext& context, PeerId peer, Time now) {
  const Contacts::Contact& contact = context.contacts[peer];
  if (!contact.is_open) {
    const Status failure = context.dialling.FailureOf(peer, now);
    if (failure.ok()) return {PeerState::kConnecting, "not connected yet"};
    return {PeerState::kUnreachable, Cat("unreachable: ", failure.message())};
  }
  if (const Duration quiet = contact.Silence(now); contact.IsSilentAfter(quiet, now))
    return {PeerState::kSilent, Cat("connected, but silent for ", DurationText(quiet))};

  PeerCondition condition{contact.has_lapsed || now < contact.lacks_until ? PeerState::kSlow
                                                                          : PeerState::kServing};
  const auto add = [&](std::string_view clause) {
    condition.text += Cat(condition.text.empty() ? "" : ", and ", clause);
  };
  if (!contact.attempts.empty()) add(Cat("no reply for ", DurationText(now - contact.attempts.front().sent)));
  if (contact.said != Health::kServing) {
    condition.state = contact.says_unhealthy() ? PeerState::kUnhealthy : PeerState::kOverloaded;
    add(WordOf(contact.said));
  }
  if (condition.text.empty()) add(now < contact.lacks_until ? "it lately lacked rows" : "late");
  if (const Remark& remark = context.contacts.LastRemark(peer);
      remark.at != Time() && now - remark.at < kRemarkLasts)
    add(TextOf(remark));
  return condition;
}

std::string AccountOfServers(const FlightContext& context, const Choices& servers, uint64_t asked,
                             uint64_t refused, Time now, std::optional<PeerId> answerer) {
  struct Alike {
    std::string names;
    std::string text;
  };
  std::vector<Alike> groups;
  size_t named = 0;
  for (const bool was_asked : {true, false}) {
    for (size_t slot = 0; slot < servers.size() && named < kMostPeersNamed; ++slot) {
      const PeerId peer = servers[slot];
      if (Has(asked, slot) != was_asked || peer == answerer || peer == kSelf) continue;
      PeerCondition condition = ConditionOf(context, peer, now);
      // One that was not asked is news only if it could not be.
      const bool matters = condition.state >= PeerState::kSilent ||
                           (asked == 0 && (condition.state == PeerState::kConnecting ||
                                           !context.contacts[peer].attempts.empty()));
      if (!was_asked && (answerer || slot >= servers.usual.size() || !matters)) continue;
      if (const std::string& refusal = context.contacts.LastRemark(peer).refusal;
          Has(refused, slot) && !refusal.empty())
        condition.text = Cat("refused: [", refusal, "]");
      ++named;
      const auto same = std::ranges::find(groups, condition.text, &Alike::text);
      if (same == groups.end()) {
        groups.push_back({NameOf(context, peer), std::move(condition.text)});
      } else {
        same->names += Cat(" and ", NameOf(context, peer));
      }
    }
  }
  std::string account;
  for (const Alike& group : groups)
    account += Cat(account.empty() ? "" : "; ", group.names, ": ", group.text);
  return account;
}

Status WhyLacked(const Flight& flight, const Call& call, const PendingLookup& lookup, Time now) {
  const Status why = call.is_open() ? call.WhyUnanswered() : call.refusal();
  std::string account = IsTheCallersFault(why) ? "" : AccountOf(flight, call, now);
  if (!call.own_refusal().empty())
    account += Cat(account.empty() ? "" : "; ", "directly: ", call.own_refusal());
  Reason reason =
      why.reason() == kShardIsSilent || why.reason() == kShardIsBeingDialled ? Reason::kNone : why.reason();
  if (lookup.relayed && reason == Reason::kNone) reason = ReasonForCaller(flight, call, why.code(), now);
  return Status(why.code(), account.empty() ? why.message() : account, reason).Within(Whom(call));
}

Status WhyUnconfirmed(const Flight& flight, Time now) {
  Status why(Code::kDeadlineExceeded, "no reply before the deadline");
  if (flight.word() == Word::kDoubted) {
    why = {Code::kDeadlineExceeded, "only a cut-off server answered in time"};
  } else if (flight.confirmer() != nullptr) {
    why = flight.confirmer()->WhyUnanswered(now);
  }
  return Reworded(why, why.message(), "; so no server has said that version ", flight.version().number(),
                  flight.need() == Need::kCurrent ? " is current" : " is retained");
}

Status WithOwnDelays(const Flight& flight, const PendingLookup& lookup, const Status& why) {
  const Duration notable = (lookup.deadline - lookup.arrived) / kDeadlinePerNotableDelay;
  return Reworded(why, why.message(), OwnDelays(flight, lookup, notable));
}

RouterDelays DelaysOf(const Flight& flight, const Flight::Rider& rider, Time now) {
  const Flight::Timings& timings = flight.timings();
  RouterDelays delays{.queued_us = Microseconds(flight.started() - rider.lookup.arrived),
                      .called_us = Microseconds(now - flight.started()),
                      .stalled_us = Microseconds(timings.stall),
                      .shard = timings.last_call != nullptr ? timings.last_call->shard() : kAnyShard,
                      .node_waited_us = timings.last_delays.waited_us};
  if (const Call* lacked = flight.LackedBy(rider.member)) {
    delays.shard = lacked->shard();
    delays.unanswered = 1;
    delays.node_waited_us = 0;
  }
  return delays;
}

LookupTiming TimingOf(const Flight& flight, const Flight::Rider& rider, Time now) {
  const Flight::Timings& timings = flight.timings();
  const auto& [waited_us, router] = timings.last_delays;
  LookupTiming timing{
      .total = Microseconds(now - rider.lookup.arrived) * 1us,
      .queued = Microseconds(flight.started() - rider.lookup.arrived) * 1us,
      .server_queued = (int64_t{std::max(waited_us, router.queued_us)} + router.node_waited_us) * 1us};
  // `now` may be the start of the turn, and so earlier than the calls or the reply.
  timing.total = std::max(timing.total, timing.queued + timing.server_queued);
  std::vector<bool> is_needed(flight.calls().size());
  std::vector<Duration> replies;
  flight.rows().AnyCallOf(rider.member, [&](uint32_t number) {
    if (is_needed[number]) return false;
    is_needed[number] = true;
    const Call& call = flight.calls()[number];
    ++timing.calls;
    timing.hedges += call.hedges();
    if (call.is_answered()) replies.push_back(call.history().answered_at - rider.lookup.arrived);
    return false;
  });
  std::ranges::sort(replies);
  const auto after = [&](size_t count) {
    return count - 1 < replies.size() ? Microseconds(replies[count - 1]) * 1us : 0us;
  };
  timing.first_reply = after(1);
  timing.half_replied = after((timing.calls + 1) / 2);
  timing.most_replied = after(((timing.calls * 9) + 9) / 10);
  timing.last_reply = after(timing.calls);
  timing.total = std::max(timing.total, after(replies.size()));
  if (const Call* lacked = flight.LackedBy(rider.member)) {
    timing.slowest_peer = SlowestOf(flight, *lacked, now, std::nullopt);
  } else if (timings.last_call != nullptr) {
    timing.slowest_peer = SlowestOf(flight, *timings.last_call, now, timings.last_peer);
  } else if (timings.last_peer) {
    const std::vector<PeerId> outrun =
        flight.confirmer() != nullptr ? flight.confirmer()->Awaited() : std::vector<PeerId>();
    timing.hedges += outrun.size();
    timing.slowest_peer = NameOf(flight.context(), outrun.empty() ? *timings.last_peer : outrun.front());
  }
  return timing;
}

std::optional<std::string> SlowLog::Report(const Flight& flight, const Answered& answered, Time now) {
  const PendingLookup& lookup = answered.lookup;
  if (lookup.fills_cache || lookup.skips_routers || lookup.cancelled()) return std::nullopt;
  ++unreported_;
  if (now < next_at_) return std::nullopt;
  next_at_ = now + kSlowReportInterval;
  const uint64_t others = std::exchange(unreported_, 0) - 1;
  return Cat("slow lookup of ", lookup.request.ids.size(), " IDs, ", DurationText(now - lookup.arrived),
             " of ", DurationText(lookup.deadline - lookup.arrived),
             others > 0 ? Cat(" (and ", others, " more since the last line)") : "", ": ",
             Trace(flight, answered, now));
}

}  // namespace sheaf
