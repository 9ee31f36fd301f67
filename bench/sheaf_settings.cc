#include "bench/sheaf_settings.h"

#include "base/status.h"

namespace sheaf::bench {

ClientOptions ClientOptionsFor(const ClientSpec& spec) {
  ClientOptions options{.cluster = spec.cluster,
                        .threads = static_cast<int>(spec.threads),
                        .cpus = spec.pin ? spec.cores : CoreList(),
                        .min_version = spec.min_version,
                        .defences = spec.defences,
                        .cache_bytes = spec.cache_bytes};
  if (spec.model != kDefaultModelName) options.model = spec.model;
  if (spec.path == PathChoice::kRouters) options.path = LookupPath::kRouters;
  if (spec.path == PathChoice::kDirect) options.path = LookupPath::kDirect;
  return options;
}

std::string RouterConfigFor(uint64_t cache_bytes) { return Cat("cache_bytes = ", cache_bytes, '\n'); }

ReaderCounts CountsOf(const Client& client) {
  const ClientCounters counters = client.counters();
  return {static_cast<double>(counters.calls), static_cast<double>(counters.hedges),
          static_cast<double>(counters.cache_fetched_bytes)};
}

}  // namespace sheaf::bench
