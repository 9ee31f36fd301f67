// A short trace, looped at a high rate, would read the same few rows from warm caches. So a standard
// workload's trace grows with the rate, by drawing more requests in the way that its own were drawn.
#pragma once

#include <optional>
#include <vector>

#include "bench/memory_file.h"
#include "bench/schedule.h"
#include "bench/traffic.h"

namespace sheaf::bench {

inline constexpr double kShortestRepeatS = 2;

class TraceGrowth {
 public:
  // The workload must outlive this object. One that has no recipe, or whose requests were replaced, never
  // grows. A seeded one gets its first requests here, drawn from `seed`.
  static Result<TraceGrowth> For(Workload& workload, uint64_t seed = 0);

  // Adds requests, in memory, until a run of this shape sends none twice within kShortestRepeatS. A seeded
  // workload gets one for every send, up to the standard count.
  Status GrowFor(const LoadShape& shape);

 private:
  explicit TraceGrowth(Workload& workload) : workload_(&workload) {}
  Result<RequestFiles> Draw(uint64_t seed, std::span<const uint32_t> phases);

  Workload* workload_;
  std::optional<StandardTraffic> traffic_;
  std::vector<MemoryFile> files_;
};

}  // namespace sheaf::bench
