// Whether one table's lists of IDs are worth searching for repeats.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace sheaf {

// The search costs more than fetching a few rows twice. So while short lists have few repeats, only some are
// searched, to notice a change. Any thread may call; a count that is lost to a race does no harm.
class RepeatShare {
 public:
  bool IsWorthASearch(size_t ids, uint64_t random) const {
    const Counts counts = counts_.load(std::memory_order_relaxed);
    return ids > kLongestShortList || counts.ids < kIdsToJudge ||
           counts.repeats * kSearchesWorthARow >= counts.ids || random % kListsPerSearch == 0;
  }

  void OnSearched(size_t ids, size_t repeats) {
    if (ids > kLongestShortList) return;
    Counts counts = counts_.load(std::memory_order_relaxed);
    if (counts.ids >= 2 * kIdsToJudge) counts = {counts.ids / 2, counts.repeats / 2};
    counts.ids += ids;
    counts.repeats += repeats;
    counts_.store(counts, std::memory_order_relaxed);
  }

 private:
  static constexpr size_t kLongestShortList = 1024;
  static constexpr uint32_t kIdsToJudge = 1000;
  static constexpr uint32_t kSearchesWorthARow = 12;
  static constexpr uint64_t kListsPerSearch = 32;

  struct Counts {
    uint32_t ids;
    uint32_t repeats;
  };

  std::atomic<Counts> counts_{};
};

}  // namespace sheaf
