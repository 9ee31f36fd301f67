#include "cache/traffic_tally.h"

#include <algorithm>

namespace sheaf {
namespace {

constexpr size_t kSamplesBetweenHalvings = 2000;
constexpr uint32_t kMostLookupsPerSample = 10'000;

}  // namespace

void TrafficTally::Add(const LookupSample& sample, const Manifest& manifest) {
  const uint64_t lookups = std::min(sample.lookups, kMostLookupsPerSample);
  if (lookups == 0) return;
  const std::lock_guard lock(mutex_);
  traffic_.requests += lookups;
  for (size_t i = 0; i < sample.tables.size(); ++i) {
    if (manifest.FindTable(sample.tables[i])) traffic_.ids[sample.tables[i]] += lookups * sample.lengths[i];
  }
  if (++samples_ < kSamplesBetweenHalvings) return;
  samples_ = 0;
  traffic_.requests /= 2;
  for (auto& [table, ids] : traffic_.ids) ids /= 2;
  std::erase_if(traffic_.ids, [](const auto& entry) { return entry.second == 0; });
}

Traffic TrafficTally::traffic() const {
  const std::lock_guard lock(mutex_);
  return traffic_;
}

}  // namespace sheaf
