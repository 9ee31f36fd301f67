// Roughly how many clients are reading from a server, for the leader's choice of a grace.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>

#include "base/clock.h"
#include "base/hash.h"
#include "model/shard_call.h"

namespace sheaf {

class ClientCount {
 public:
  // For any thread. Only calls that follow the current version count.
  void Note(const ShardCallHeader& call, uint64_t connection) {
    if ((call.flags & ShardCallHeader::kIfCurrent) == 0) return;
    if (calls_.load(std::memory_order_relaxed) < kFewCalls) calls_.fetch_add(1, std::memory_order_relaxed);
    const uint64_t bit = uint64_t{1} << (Mix(connection) % 64);
    if ((seen_.load(std::memory_order_relaxed) & bit) == 0) seen_.fetch_or(bit, std::memory_order_relaxed);
  }

  // For one thread, which calls it at least twice a second.
  void Update(Time now) {
    const auto seen = static_cast<uint32_t>(calls_ >= kFewCalls ? std::popcount(seen_.load()) : 0);
    if (seen >= count_ || now - counted_at_ >= kMemory) {
      count_ = seen;
      counted_at_ = now;
    }
    if (now - counting_since_ < kCountingTime) return;
    // A whole period with fewer clients replaces the count. One with none is taken for a lull.
    if (seen > 0) {
      count_ = seen;
      counted_at_ = now;
    }
    counting_since_ = now;
    calls_ = 0;
    seen_ = 0;
  }
  // For that thread. It falls short beyond a few dozen, and is 0 if they hardly call.
  uint32_t count() const { return count_; }

 private:
  // Fewer calls than this in the counting time make no herd, and are not worth slowing a publish for.
  static constexpr uint32_t kFewCalls = 10;
  static constexpr Duration kCountingTime = 500ms;
  static constexpr Duration kMemory = 1500ms;

  // Both since `counting_since_`.
  std::atomic<uint32_t> calls_ = 0;  // it stops at a few
  std::atomic<uint64_t> seen_ = 0;   // a bit for each connection
  Time counting_since_;
  uint32_t count_ = 0;
  Time counted_at_;
};

}  // namespace sheaf
