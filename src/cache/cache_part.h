// Decides which of a cache's parts to make anew, and makes them. It owns no thread or clock.
#pragma once

#include <memory>
#include <vector>

#include "base/clock.h"
#include "cache/cached_rows.h"
#include "cache/hot_list.h"

namespace sheaf {

struct CachePart {
  std::shared_ptr<CachedRows> rows;  // may be null
  // Its rows may not be kept beyond this, so that damage to one, here or on the node that sent it, does not
  // last. A part with no rows expires if its table has changed.
  Time expires = kNever;
  float hit_share = 0;                       // of all IDs asked for
  std::weak_ptr<const CachedRows> outdated;  // while it has no rows: the table's part in another version
};

// The tables whose parts should be replaced by `chosen`: those that have expired, and all that differ if that
// gains enough hits or the size demands it. Only a `settled` choice takes a table out of the cache for
// nothing.
std::vector<uint32_t> PartsToReplace(const Manifest& manifest, const std::vector<CachePart>& parts,
                                     const ChosenIds& chosen, bool settled, uint64_t cache_bytes, Time now);

struct NewPart {
  CachePart part;
  std::vector<uint64_t> lacking;             // by shard, from a random one on, so that a few calls fetch many
  std::weak_ptr<const CachedRows> outdated;  // may have some of those, if they have not changed
};

// A part for `chosen`, with what `old` has of them unless it has expired.
Result<NewPart> MakePart(const TableEntry& table, std::span<const ChosenId> chosen, const CachePart& old,
                         Time now, Duration lifetime, Random& random);

}  // namespace sheaf
