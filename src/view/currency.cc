#include "view/currency.h"

#include <algorithm>

namespace sheaf {
namespace {

constexpr Duration kCutOffAfter = 1s;
constexpr Duration kUnansweredAfter = 500ms;

Status Stale() {
  return {Code::kUnavailable, "no shard node that the router reaches has heard of the newest version"};
}

void Raise(std::atomic<Time>& latest, Time time) { latest = std::max(latest.load(), time); }

}  // namespace

void Currency::OnAnswer(Source source, Health health, Time asked_at, Time now, bool is_outranked) {
  // To a router, another may have outlived the cluster too, or be this very process.
  if (source != Source::kRouter || !in_router_) {
    unanswered_since_ = kNever;
    Raise(answered_ask_left_, asked_at);
  }
  if (source == Source::kNode) node_answered_at_ = now;
  if (source == Source::kNode && !is_outranked) borne_out_at_ = now;
  if (MayBeStale(health)) {
    Raise(doubted_ask_left_, asked_at);
  } else if (source != Source::kRouter && !is_outranked) {  // A router speaks from its view.
    Raise(vouched_ask_left_, asked_at);
  }
}

bool Currency::IsCutOff(Time now) const { return now - node_answered_at() > kCutOffAfter; }

bool Currency::IsUnanswered(Time now) const { return unanswered_since() < now - kUnansweredAfter; }

bool Currency::Vouches(const Lease& lease, Time now) const {
  return lease.Holds(now) && now - borne_out_at_.load() <= kCutOffAfter;
}

Status Currency::Admit(const Lease& lease, bool vouches, PendingLookup& lookup) {
  if (lookup.if_current && lease.is_stale()) return Stale();
  lookup.if_retained = !vouches;
  lookup.if_current = lookup.if_current && lookup.if_retained;
  return {};
}

Status Currency::CheckContact(const Lease& lease, Time now) const {
  if (IsCutOff(now)) return {Code::kUnavailable, "no shard node has answered for a second"};
  return lease.is_stale() ? Stale() : Status();
}

Health Currency::HealthOf(const Lease& lease, Time now) const {
  if (!CheckContact(lease, now).ok()) return Health::kCutOff;
  return !lease.Holds(now) && IsInDoubtSince(now - kCutOffAfter) ? Health::kInDoubt : Health::kServing;
}

}  // namespace sheaf
