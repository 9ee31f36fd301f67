#include "cache/surge_detector.h"

namespace sheaf {
namespace {

constexpr size_t kWindowIds = 48'000;
constexpr uint32_t kLeastCount = 6;
constexpr size_t kMostIds = 4096;
constexpr double kLeastMovedShare = 0.02;

// The list was made of `counts`. Its share that `other` would not list, by more than chance.
double ShareLackingFrom(const IdCounts& other, const HotList& list, const IdCounts& counts) {
  double share = 0;
  for (size_t i = 0; i < list.ids.size(); ++i) {
    const std::string& table = list.tables[list.table_of[i]].name;
    const uint32_t there = other.CountOf(table, list.ids[i]);
    if (there < kLeastCount && counts.CountOf(table, list.ids[i]) >= there + kLeastCount)
      share += list.shares[i];
  }
  return share;
}

}  // namespace

SurgeDetector::SurgeDetector(uint64_t seed) : window_(kMostIds, seed), listed_window_(kMostIds, seed) {}

std::optional<HotList> SurgeDetector::Observe(const LookupSample& sample) {
  sample.ForEachFeature(
      [&](const std::string& table, std::span<const uint64_t> ids) { window_.Observe(table, ids); });
  if (window_.total() < kWindowIds) return std::nullopt;
  HotList now = window_.Rank(kLeastCount, kMostIds);
  const bool moved = HasMoved(now);
  if (moved) {
    std::swap(window_, listed_window_);
    listed_ = std::move(now);
  }
  window_.Clear();
  return moved ? std::optional(listed_) : std::nullopt;
}

bool SurgeDetector::HasMoved(const HotList& now) const {
  return ShareLackingFrom(listed_window_, now, window_) >= kLeastMovedShare ||
         ShareLackingFrom(window_, listed_, listed_window_) >= kLeastMovedShare;
}

}  // namespace sheaf
