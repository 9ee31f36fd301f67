// What the two ends of a connection tell each other before anything else.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/codec.h"
#include "model/identity.h"

namespace sheaf {

// The numbers travel on the wire. Each is a bit, so that they combine into Roles.
enum class Role : uint8_t { kClient = 1, kRouter = 2, kShard = 4, kController = 8 };

using Roles = uint8_t;
template <class... Each>
constexpr Roles AnyOf(Each... role) {
  return (static_cast<Roles>(role) | ...);
}
inline constexpr Roles kAnyRole = AnyOf(Role::kClient, Role::kRouter, Role::kShard, Role::kController);

// "router or shard node"
std::string DescribeRoles(Roles roles);

// This build's, such as "0.1.0".
std::string OwnRelease();

// What a dialler wants.
struct DialIntent {
  Roles expected = kAnyRole;
  uint16_t purpose = 0;  // the type of the calls to come, which picks the server's thread
  SHEAF_FIELDS(expected, purpose)
};

// Each side sends one, the dialler first, and another whenever its cluster changes.
struct Hello {
  ClusterId cluster;
  uint32_t lowest_level = kLowestLevel;
  uint32_t highest_level = kHighestLevel;
  Role role = Role::kClient;
  std::string name;       // empty for a client
  DialIntent intent;      // a server's is the default
  std::string refusal;    // if set, the sender is hanging up, and this is why
  std::string release;    // only shown to people
  bool in_doubt = false;  // its health MayBeStale
  SHEAF_FIELDS(cluster, lowest_level, highest_level, role, name, intent, refusal, release, in_doubt)

  // "shard node shard-0-1", "a client"
  std::string Who() const;
};

// Why two processes will not talk.
struct Refusal {
  enum class Kind : uint8_t { kAnotherCluster, kWrongRole, kOtherLevel, kCertificate };

  Kind kind = Kind::kAnotherCluster;
  Hello peer;
  std::string why;  // names both sides' values, so it reads the same at either end
};

// Nothing if the two may talk.
std::optional<Refusal> CheckHello(const Hello& own, const Hello& peer, uint32_t catalog_level = kLowestLevel);

}  // namespace sheaf
