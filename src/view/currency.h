// Whether a reader may serve a version, and on whose word. It owns no socket, thread or clock.
#pragma once

#include <atomic>

#include "batch/lookup.h"
#include "view/cluster_judge.h"
#include "view/lease.h"

namespace sheaf {

// What a server must have said before a lookup is answered, from least to most.
enum class Need : uint8_t {
  kAnyReply,  // a router's lease vouches for it, or it fills a cache
  kRetained,  // it is a snapshot's, whose version may have been removed
  kCurrent,
};

// What servers have said to that, from least to most.
enum class Word : uint8_t { kNone, kDoubted, kGiven };

// A publish or a removal returns only once each server knows of it or has lost its lease. So one reply from a
// server under lease, to a request that left after the lookup began, vouches for the version. Any other
// server's word is doubted, and an answer on that alone is in_doubt().
//
// A lookup gets its word from the replies to its own calls. Connecting, Describe() and a router's health get
// theirs from the answers to requests for a view. One thread tells it of those, and any may ask.
class Currency {
 public:
  explicit Currency(bool in_router) : in_router_(in_router) {}

  // Lookups.
  Need NeedOf(const PendingLookup& lookup) const {
    if (lookup.if_current) return Need::kCurrent;
    if (lookup.if_retained) return Need::kRetained;
    return in_router_ || lookup.fills_cache ? Need::kAnyReply : Need::kRetained;
  }
  static Word WordOf(const ShardReplyHeader& reply, Health health, Need need) {
    return need >= Need::kRetained && reply.IsInDoubt(health) ? Word::kDoubted : Word::kGiven;
  }

  // Requests for a view.
  void OnAsked(Time now) { unanswered_since_ = std::min(unanswered_since_.load(), now); }
  // `is_outranked` is as in GetViewReply.
  void OnAnswer(Source source, Health health, Time asked_at, Time now, bool is_outranked = false);
  // Meanwhile the view lacks the news of answers that have come.
  void SetWeighsFirstViews(bool weighs) { weighs_first_views_ = weighs; }

  Time unanswered_since() const { return unanswered_since_; }  // or kNever
  Time node_answered_at() const { return node_answered_at_; }
  // Whether no shard node has answered lately.
  bool IsCutOff(Time now) const;
  // Whether it has been asking for a while, and no server has answered.
  bool IsUnanswered(Time now) const;
  // Whether a server has answered a request that left at `moment` or later, and the view has its news.
  bool HasHeardSince(Time moment) const {
    return answered_ask_left_.load() >= moment && !weighs_first_views_;
  }
  // Whether a server whose word is doubted has answered such a request, and no node under lease has.
  bool IsInDoubtSince(Time moment) const {
    return doubted_ask_left_.load() >= moment && vouched_ask_left_.load() < moment;
  }
  // Whether one has.
  bool IsVouchedSince(Time moment) const { return vouched_ask_left_.load() >= moment; }

  // Routers.
  // Whether a node under lease has answered such a request.
  bool IsConfirmedSince(Time moment, Time now) const {
    return vouched_ask_left_.load() >= moment && HasHeardSince(moment) && !IsCutOff(now);
  }
  // It takes the lease, and a node that has lately borne out the view.
  bool Vouches(const Lease& lease, Time now) const;
  // Sets what the nodes must confirm for the lookup, which is nothing if the router `vouches`. It is refused
  // if their word would be worthless.
  static Status Admit(const Lease& lease, bool vouches, PendingLookup& lookup);
  // Why the router can speak for no version, or ok.
  Status CheckContact(const Lease& lease, Time now) const;
  // kServing, kInDoubt or kCutOff.
  Health HealthOf(const Lease& lease, Time now) const;

 private:
  const bool in_router_;
  std::atomic<Time> node_answered_at_{};
  std::atomic<Time> borne_out_at_{};
  std::atomic<Time> unanswered_since_ = kNever;  // by any server of its own cluster
  std::atomic<Time> answered_ask_left_{};
  std::atomic<Time> doubted_ask_left_ = Time::min();
  std::atomic<Time> vouched_ask_left_ = Time::min();
  std::atomic<bool> weighs_first_views_ = false;
};

}  // namespace sheaf
