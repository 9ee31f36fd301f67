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
