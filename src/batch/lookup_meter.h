// Counts one client's lookups.
#pragma once

#include <array>
#include <atomic>

#include "base/cpu.h"
#include "base/metrics.h"
#include "sheaf/metrics.h"

namespace sheaf {

// Any thread may call. A prompt, whole answer touches only its first cache line.
class alignas(kCacheLineBytes) LookupMeter {
 public:
  void CountLatency(Duration latency);
  void CountOutcome(Code code, bool is_whole);
  void CountInDoubt();
  void CountIds(size_t ids, size_t cached_ids);

  // All but the counters and the peers.
  ClientMetrics Read() const;
  uint64_t whole_answers() const { return whole_; }

 private:
  using Count = std::atomic<uint64_t>;
  static constexpr size_t kCodes = 64;

  Count whole_ = 0;
  Count ids_ = 0;
  Count cached_ids_ = 0;
  Count total_ns_ = 0;
  std::array<Count, Histogram::kBounds.size() + 1> latencies_{};
  std::array<Count, kCodes> others_{};  // by Code; those with kOk were partial
  Count in_doubt_ = 0;
};

}  // namespace sheaf
