// Learns the hot lists from samples of traffic.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "cache/surge_detector.h"
#include "net/event_loop.h"

namespace sheaf {

// There are two lists. The steady one is long, and follows the traffic over seconds to minutes. The list of
// surges is short, and follows it within a fraction of a second. The steady one is kept on the `bulk` loop,
// which may be the other, so that ranking millions of IDs holds no surge up. Call it on `loop`. Both loops
// must have stopped before it is destroyed.
class HotListKeeper {
 public:
  HotListKeeper(EventLoop& loop, EventLoop& bulk, std::function<void()> on_change);

  // How many IDs the steady list should have room for. Growing much forgets the counts.
  void Reserve(size_t ids);
  // No more than this, whatever is reserved. Shrinking frees the memory at once, and keeps the hottest.
  void Limit(size_t ids);
  void Observe(std::vector<LookupSample> samples);
  // Until it has observed anything, the other's steady list becomes its own. Its samples then add to that
  // one's counts, and so outweigh them as fast as they do any earlier traffic. Any thread.
  void TakeAfter(const HotListKeeper& other);

  const HotListPtr& steady() const { return steady_; }
  const HotListPtr& surges() const { return surges_; }
  // How long this sample should last it. Any thread.
  Duration TimeFor(const LookupSample& sample) const;

 private:
  void Count(const std::vector<LookupSample>& samples);
  void Rank();
  void SetSteady(HotListPtr steady);

  EventLoop& loop_;
  EventLoop& bulk_;
  const std::function<void()> on_change_;
  std::atomic<size_t> capacity_ = 0;
  std::atomic<size_t> uncounted_ids_ = 0;

  mutable std::mutex mutex_;  // for changing `steady_`, and for reading it on another thread

  // `loop_` only.
  SurgeDetector detector_{RandomSeed()};
  HotListPtr steady_ = std::make_shared<HotList>();
  HotListPtr surges_ = steady_;
  size_t most_ = SIZE_MAX;
  bool has_observed_ = false;

  // `bulk_` only.
  IdCounts counts_{0, 0};
  size_t counts_capacity_ = 0;
  HotListPtr inherited_;  // until the counts are first halved
  bool settled_ = false;
  bool rank_is_due_ = false;
  Duration rank_interval_{};
  Time next_rank_;
};

}  // namespace sheaf
