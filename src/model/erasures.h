// A model's list of erased IDs. The IDs are in pages that never change, which the catalog only names
// (journal/erasure.md).
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"
#include "model/records.h"

namespace sheaf {

inline constexpr uint64_t kMostErasedInModel = 4'000'000;
inline constexpr uint64_t kMostErasedInCluster = 16'000'000;  // a page that models share counts once

// As in sheaf/writer.h.
using ErasedIds = std::map<std::string, std::vector<uint64_t>>;

// Sorts each table's IDs, and removes repeats.
void Normalize(ErasedIds& ids);

enum class ErasureMode : uint8_t {
  kAdd = 0,
  kLift = 1,  // a table with no IDs stands for all of that table's
  kSet = 2,   // the list becomes just these, and inherits nothing
};

struct ErasureEdit {
  ErasedIds ids;  // normalized
  ErasureMode mode = ErasureMode::kAdd;
  bool checks_names = false;  // refuses a table that the model has never had
  Uid salt;                   // for its pages; ControlClient draws it
  SHEAF_FIELDS(ids, mode, checks_names, salt)
};

struct ErasedPage {
  Uid salt;                   // Without it, a short page's checksum would give its IDs away.
  std::vector<uint64_t> ids;  // ascending
  SHEAF_FIELDS(salt, ids)

  uint64_t checksum() const;
};
using ErasedPageHandle = std::shared_ptr<const ErasedPage>;
using ErasedPages = std::map<uint64_t, ErasedPageHandle>;  // by checksum

struct ErasedPageRef {
  uint64_t checksum = 0;
  uint32_t ids = 0;
  SHEAF_FIELDS(checksum, ids)

  bool operator==(const ErasedPageRef&) const = default;
};
// One table's IDs are those of all its pages. Pages overlap only if two drafts changed the list at once.
using ErasedTable = std::vector<ErasedPageRef>;
using ErasedList = std::map<std::string, ErasedTable>;  // no table is empty

// What a seal took from a table's input, or from its base.
struct LeftOutRows {
  Digest all;  // less what a replay added, so it may wrap round
  uint64_t erased = 0;
  SHEAF_FIELDS(all, erased)
};

// Equal marks mean equal IDs, and 0 means none.
uint64_t MarkOf(const ErasedTable& table);
uint64_t MarkOf(const ErasedList& list);
uint64_t CountErased(const ErasedTable& table);
uint64_t CountErased(const ErasedList& list);

// Calls `visit` with the position in `a` of each ID that `b` has too. Both ascend. The time goes by the
// shorter.
template <class Visit>
void ForEachCommon(std::span<const uint64_t> a, std::span<const uint64_t> b, Visit visit) {
  const auto skip_below = [](std::span<const uint64_t> ids, size_t from, uint64_t id) {
    size_t step = 1;
    for (; from + step < ids.size() && ids[from + step] < id; step *= 2) from += step;
    const std::span<const uint64_t> last = ids.subspan(from, std::min(step, ids.size() - from));
    return from + (std::ranges::lower_bound(last, id) - last.begin());
  };
  for (size_t i = 0, j = 0; i < a.size() && j < b.size();) {
    if (a[i] < b[j]) {
      i = skip_below(a, i, b[j]);
    } else if (b[j] < a[i]) {
      j = skip_below(b, j, a[i]);
    } else {
      visit(i++);
    }
  }
}

}  // namespace sheaf
