// What a node or a router says of new versions in its replies.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/clock.h"
#include "base/metrics.h"
#include "model/cut_over.h"
#include "model/shard_call.h"

namespace sheaf {

// How long the LeaseTerms in the answer to a router's heartbeat last. See engine/lease.h.
inline constexpr Duration kRouterLease = 2s;

// A server tells of a new version at once. It requires the version, and sends back calls for older ones, once
// readers have switched to it (model/cut_over.h). A publish returns when its version is required everywhere.
class VersionNews {
 public:
  // `turn`, from 0 to 1, chooses its slack, so that servers do not all report to the leader at once.
  explicit VersionNews(double turn = 0);

  // For one thread, which calls it at least twice a second, and at due(). `newest` may fall. Versions up to
  // `overdue` get no grace.
  void Update(uint64_t newest, const CutOverPlan& plan, Time now, uint64_t overdue = 0);
  Time due() const { return due_; }

  // For any thread.
  uint64_t newest() const { return newest_.load(); }
  uint64_t required() const { return required_.load(); }
  // As in ShardReplyHeader.
  uint32_t grace_ms() const { return grace_ms_.load(); }
  // The reply to a call that is superseded.
  Bytes SendBack(const ShardCall& call, uint64_t newest_of_its_model) const {
    sent_back_.Add();
    return call.SupersededReply(newest_of_its_model);
  }

 private:
  const Duration slack_;
  Counter& sent_back_ =
      GetCounter("sheaf_superseded_calls_total", "Calls sent back, to be repeated at a newer version.");
  std::atomic<uint64_t> newest_ = 0;
  std::atomic<uint64_t> required_ = 0;
  std::atomic<uint32_t> grace_ms_ = 0;
  Time due_ = kNever;
  uint64_t has_long_grace_ = 0;  // a version
};

}  // namespace sheaf
