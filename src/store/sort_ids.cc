#include "store/sort_ids.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/cpu_pace.h"

namespace sheaf {

// Each level splits by the highest bits in which its IDs differ, so there are at most 16.
void SortIds(std::span<uint64_t> ids) {  // NOLINT(misc-no-recursion)
  constexpr size_t kFewestToSplit = 24;
  constexpr int kMostBits = 8;
  if (std::ranges::is_sorted(ids)) return;
  PaceBackgroundWork();
  const auto [least, most] = std::ranges::minmax(ids);
  const int bits = std::min<int>(kMostBits, std::bit_width(ids.size()));
  const int shift = std::max(static_cast<int>(std::bit_width(most - least)) - bits, 0);
  const size_t bins = ((most - least) >> shift) + 1;
  std::array<size_t, 1 << kMostBits> next{};
  std::array<size_t, 1 << kMostBits> ends{};
  for (const uint64_t id : ids) ++ends[(id - least) >> shift];
  for (size_t bin = 1; bin < bins; ++bin) ends[bin] += next[bin] = ends[bin - 1];
  // Each swap puts one ID in its bin. The other waits for the next round, so that no swap depends on the
  // last.
  for (size_t placed = 0; placed < ids.size();) {
    for (size_t bin = 0; bin < bins; ++bin) {
      const size_t end = ends[bin];
      for (size_t i = next[bin]; i < end; ++i, ++placed)
        std::swap(ids[i], ids[next[(ids[i] - least) >> shift]++]);
    }
  }
  for (size_t bin = 0, start = 0; bin < bins; start = ends[bin++]) {
    if (ends[bin] - start >= kFewestToSplit) SortIds(ids.subspan(start, ends[bin] - start));
  }
  // One insertion sort finishes all the small bins.
  for (size_t i = 1; i < ids.size(); ++i) {
    for (size_t at = i; at > 0 && ids[at] < ids[at - 1]; --at) std::swap(ids[at], ids[at - 1]);
  }
}

}  // namespace sheaf
