// What makes two clusters, or two versions, the same. Numbers only put versions in order.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/random.h"

namespace sheaf {

// A level numbers the protocol and the stored records together. Peers talk if their ranges overlap.
inline constexpr uint32_t kLowestLevel = 4;
inline constexpr uint32_t kHighestLevel = 5;

struct ClusterId {
  std::string name;  // from the configuration or the certificate; a client with TLS may have none
  Uid founding;      // drawn by `sheaf init`, and kept with the data; empty until known
  // The foundings of the clusters that it was restored from, oldest first: the first, and the last few.
  std::vector<Uid> ancestors;
  SHEAF_FIELDS(name, founding, ancestors)

  // The founding that it shares with every cluster of the same descent. They share one series of numbers too.
  const Uid& origin() const { return ancestors.empty() ? founding : ancestors.front(); }
  bool DescendsFrom(const Uid& other) const { return std::ranges::count(ancestors, other) > 0; }

  // Whether the two are known to be different clusters. An empty part contradicts nothing.
  bool Contradicts(const ClusterId& other) const {
    return (!name.empty() && !other.name.empty() && name != other.name) ||
           (!founding.empty() && !other.founding.empty() && founding != other.founding);
  }
  // For messages.
  std::string ToString() const {
    return (name.empty() ? "unnamed" : name) + (founding.empty() ? "" : "/" + founding.ToString());
  }
  bool operator==(const ClusterId&) const = default;
};

inline constexpr uint32_t kDefaultModel = 0;

// Floors and caches hold all of it. One number with two identities is an error.
struct VersionId {
  uint32_t model = kDefaultModel;
  uint64_t number = 0;  // 0 for none
  Uid identity;
  SHEAF_FIELDS(model, number, identity)

  bool operator==(const VersionId&) const = default;
};

// What a server says of itself in every reply. The numbers travel on the wire, and a reader takes any that it
// does not know for unhealthy.
enum class Health : uint8_t { kServing = 0, kOverloaded = 1, kBehind = 2, kCutOff = 3, kInDoubt = 4 };

// Whether it may not know of the newest version. A router is in doubt if it has only cut-off nodes' word.
inline bool MayBeStale(Health health) { return health == Health::kCutOff || health == Health::kInDoubt; }

}  // namespace sheaf
