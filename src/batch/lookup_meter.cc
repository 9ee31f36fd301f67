#include "batch/lookup_meter.h"

#include <algorithm>

namespace sheaf {
namespace {

void Add(std::atomic<uint64_t>& count, uint64_t amount = 1) {
  count.fetch_add(amount, std::memory_order_relaxed);
}

}  // namespace

void LookupMeter::CountLatency(Duration latency) {
  size_t bucket = 0;
#pragma GCC unroll 16  // so that the bounds are in the code, and no table is fetched
  for (const Duration bound : Histogram::kBounds) bucket += latency > bound ? 1 : 0;
  Add(latencies_[bucket]);
  Add(total_ns_, std::max(latency, 0ns).count());
}

void LookupMeter::CountOutcome(Code code, bool is_whole) {
  if (is_whole) return Add(whole_);
  // A later release's server may send a code that this one has no room for.
  Add(others_[static_cast<size_t>(static_cast<size_t>(code) < kCodes ? code : Code::kInternal)]);
}

void LookupMeter::CountInDoubt() { Add(in_doubt_); }

void LookupMeter::CountIds(size_t ids, size_t cached_ids) {
  Add(ids_, ids);
  Add(cached_ids_, cached_ids);
}

ClientMetrics LookupMeter::Read() const {
  ClientMetrics metrics{.partial = others_[0],
                        .total_latency = total_ns_ / 1000 * 1us,
                        .ids = ids_,
                        .cached_ids = cached_ids_,
                        .in_doubt = in_doubt_};
  for (size_t code = 0; code < kCodes; ++code) {
    if (const uint64_t count = code == 0 ? whole_ + metrics.partial : others_[code].load(); count > 0)
      metrics.outcomes[static_cast<Code>(code)] = count;
  }
  uint64_t count = 0;
  for (size_t i = 0; i < latencies_.size(); ++i) {
    count += latencies_[i];
    metrics.latency.push_back(
        {i < Histogram::kBounds.size() ? Histogram::kBounds[i] / 1us * 1us : std::chrono::microseconds::max(),
         count});
  }
  return metrics;
}

}  // namespace sheaf
