// Whether a reader may serve a version, and on whose word. It owns no socket, thread or clock.
#pragma once

#include <atomic>

#include "batch/lookup.h"
#include "engine/cluster_judge.h"
#include "router/lease.h"

namespace sheaf {

class Currency {
 public:
  explicit Currency(bool in_router) : in_router_(in_router) {}

  void OnAsked(Time now) { unanswered_since_ = std::min(unanswered_since_.load(), now); }
  void OnAnswer(Source source, Health health, Time asked_at, Time now) {
    if (source != Source::kRouter || !in_router_) {
      unanswered_since_ = kNever;
      answered_ask_left_ = std::max(answered_ask_left_.load(), asked_at);
    }
    if (source == Source::kNode) node_answered_at_ = now;
    if (MayBeStale(health)) {
      doubted_ask_left_ = std::max(doubted_ask_left_.load(), asked_at);
    } else if (source != Source::kRouter) {
      vouched_ask_left_ = std::max(vouched_ask_left_.load(), asked_at);
    }
  }
  Time unanswered_since() const { return unanswered_since_; }
  bool IsCutOff(Time now) const { return now - node_answered_at_.load() > 1s; }
  bool IsUnanswered(Time now) const { return unanswered_since_.load() < now - 500ms; }
  bool HasHeardSince(Time moment) const { return answered_ask_left_.load() >= moment; }
  bool IsInDoubtSince(Time moment) const {
    return doubted_ask_left_.load() >= moment && vouched_ask_left_.load() < moment;
  }
  bool Vouches(const Lease& lease, Time now) const { return lease.Holds(now) && !IsCutOff(now); }
  Status Admit(const Lease& lease, PendingLookup& lookup, Time now) const {
    if (lookup.if_current && lease.is_stale())
      return {Code::kUnavailable, "no shard node that the router reaches has heard of the newest version"};
    lookup.if_retained = !Vouches(lease, now);
    lookup.if_current = lookup.if_current && lookup.if_retained;
    return {};
  }
  Health HealthOf(const Lease& lease, Time now) const {
    if (IsCutOff(now) || lease.is_stale()) return Health::kCutOff;
    return !lease.Holds(now) && IsInDoubtSince(now - 1s) ? Health::kInDoubt : Health::kServing;
  }

 private:
  const bool in_router_;
  std::atomic<Time> node_answered_at_{};
  std::atomic<Time> unanswered_since_ = kNever;
  std::atomic<Time> answered_ask_left_{};
  std::atomic<Time> doubted_ask_left_ = Time::min();
  std::atomic<Time> vouched_ask_left_ = Time::min();
};

}  // namespace sheaf
