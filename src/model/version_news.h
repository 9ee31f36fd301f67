// What a node or a router says of new versions in its replies.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <map>

#include "base/clock.h"
#include "model/shard_call.h"

namespace sheaf {

// How long the LeaseTerms in the answer to a router's heartbeat last. See engine/lease.h.
inline constexpr Duration kRouterLease = 2s;

// A server tells of a new version at once. If clients have been reading from it, it requires the version only
// after a grace, in which they fetch the view and fill their caches one by one. Otherwise they would all have
// to repeat a lookup at the same moment. The grace ends early once they have all moved. A publish returns
// when its version is required everywhere.
class VersionNews {
 public:
  static constexpr Duration kLongestGrace = 2s;
  // From hearing of a version, quiet clients fetch its view within the first of these times, and switch at
  // the second. They switch together because two versions are dearer to serve than one: a router cannot merge
  // their calls, and a node has two indexes in its processor's cache.
  static constexpr Duration kLongestFetchDelay = 1200ms;
  static constexpr Duration kSwitchAfter = 1500ms;
  // Clients have all moved if none has called for an older version in this time.
  static constexpr Duration kWatch = 200ms;

  // For one thread, which calls it at least twice a second, and at due(). `newest` may fall. Versions up to
  // `overdue` get no grace.
  void Update(uint64_t newest, Time now, uint64_t overdue = 0);
  Time due() const { return graces_.empty() ? kNever : std::min(graces_.begin()->second, watch_until_); }
  bool HasClients(Time now) const { return now < busy_until_; }

  // For any thread.
  uint64_t newest() const { return newest_.load(); }
  uint64_t required() const { return required_.load(); }
  // Whether to tell the caller to read newest() instead of answering.
  bool Supersedes(const ShardCall& call) const { return Supersedes(call, newest(), required()); }
  // Where the numbers are of many models: with the last of the call's own model up to each.
  bool Supersedes(const ShardCall& call, uint64_t own_newest, uint64_t own_required) const;

 private:
  std::atomic<uint64_t> newest_ = 0;
  std::atomic<uint64_t> required_ = 0;
  mutable std::atomic<uint32_t> calls_ = 0;  // from clients, since `counting_since_`; it stops at a few
  mutable std::atomic<bool> saw_older_call_ = false;  // in the watch that ends at `watch_until_`
  Time counting_since_;
  Time watch_until_;
  Time busy_until_;
  std::map<uint64_t, Time> graces_;  // when each ends, by version
};

}  // namespace sheaf
