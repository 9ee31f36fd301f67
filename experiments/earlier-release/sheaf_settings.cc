// bench/sheaf_settings.cc for d8e12f5. Its default path is through routers. Its caches have no size to set:
// each holds 0.1% of the rows, also a quiet direct ranker's, and none counts the bytes that it fetches.
#include "bench/sheaf_settings.h"

#include <cmath>

namespace sheaf::bench {

ClientOptions ClientOptionsFor(const ClientSpec& spec) {
  return {.cluster = spec.cluster,
          .direct = spec.path == PathChoice::kDirect,
          .threads = static_cast<int>(spec.threads),
          .cpus = spec.pin ? spec.cores : CoreList(),
          .min_version = spec.min_version,
          .cache = spec.cache_bytes > 0,
          .defences = spec.defences};
}

std::string RouterConfigFor(uint64_t cache_bytes) { return cache_bytes > 0 ? "" : "cache = false\n"; }

ReaderCounts CountsOf(const Client& client) {
  const ClientCounters counters = client.counters();
  return {static_cast<double>(counters.calls), static_cast<double>(counters.hedges), NAN};
}

}  // namespace sheaf::bench
