// What readers and routers tell each other of hot IDs. The types' numbers are in model/read_messages.h.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cache/hot_list.h"

namespace sheaf {

// How long a hot list a cache needs, whoever learns it.
inline size_t RowsToLearn(const Manifest& manifest, uint64_t cache_bytes, bool for_router) {
  constexpr size_t kMostClientRows = 500'000;
  return std::min(RowsThatFit(manifest, cache_bytes), for_router ? SIZE_MAX : kMostClientRows);
}

// One lookup, cache hits and direct calls included. A large one keeps only some of its IDs.
struct LookupSample {
  static constexpr size_t kUsualMostIds = 8192;  // rounding may add one for each feature

  uint32_t lookups = 1;  // that it stands for; 0 if it is only the part of one that a client routed
  uint32_t stride = 1;   // one ID in this many is kept
  std::vector<std::string> tables;
  std::vector<uint32_t> lengths;  // as asked
  std::vector<uint64_t> ids;
  std::string model = kDefaultModelName;
  SHEAF_FIELDS(lookups, stride, tables, lengths, ids, model)

  // The lengths must add up to the number of IDs.
  static LookupSample Of(std::vector<std::string> tables, std::vector<uint32_t> lengths,
                         std::span<const uint64_t> ids);
  Status Validate() const;
  // Leaves each of a feature's kept IDs once, as if only those had been asked for. It must be valid.
  void DropRepeats();

  // Calls `visit` with each feature's table and kept IDs.
  template <class Visit>
  void ForEachFeature(Visit visit) const {
    std::span<const uint64_t> rest = ids;
    for (size_t i = 0; i < tables.size(); ++i) {
      visit(tables[i], rest.first(Kept(lengths[i])));
      rest = rest.subspan(Kept(lengths[i]));
    }
  }

 private:
  size_t Kept(size_t length) const { return (length + stride - 1) / stride; }
};

// Routers deal out turns, so that they get the samples that they need however many readers there are.
struct SampleReceipt {
  Duration next_after{};
  SHEAF_FIELDS(next_after)
};

// It is answered as soon as IDs surge, and otherwise after kLongestHold.
struct WatchHotLists {
  static constexpr Duration kLongestHold = 1s;

  uint64_t cache_bytes = 0;
  uint64_t surges_stamp = 0;  // of the lists that the reader has
  uint64_t steady_stamp = 0;
  bool wants_steady = false;
  std::string model = kDefaultModelName;
  SHEAF_FIELDS(cache_bytes, surges_stamp, steady_stamp, wants_steady, model)
};

struct GetOwnHotList {
  // Of the reply: 140 MB. A router could not fetch the rows of more before it has to start.
  static constexpr size_t kMostIds = 10'000'000;

  std::string model = kDefaultModelName;
  SHEAF_FIELDS(model)
};

// Those that differ from the reader's, as far as its cache holds them.
struct HotLists {
  std::optional<HotList> surges;
  std::optional<HotList> steady;
  SHEAF_FIELDS(surges, steady)
};

}  // namespace sheaf
