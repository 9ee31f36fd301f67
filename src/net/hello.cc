#include "net/hello.h"

#include <array>
#include <string_view>
#include <utility>

#include "base/text.h"

namespace sheaf {
namespace {

constexpr std::array<std::pair<Role, std::string_view>, 4> kRoleNames = {{{Role::kClient, "client"},
                                                                          {Role::kRouter, "router"},
                                                                          {Role::kShard, "shard node"},
                                                                          {Role::kController, "controller"}}};

std::string Levels(const Hello& hello) {
  return Cat(hello.Who(), " speaks protocol levels ", hello.lowest_level, " to ", hello.highest_level);
}

bool Disappoints(const Hello& met, const Hello& expecting) {
  return (expecting.intent.expected & AnyOf(met.role)) == 0;
}

std::string WrongRole(const Hello& met, const Hello& expecting) {
  return Cat("the wrong role: ", expecting.Who(), " expected a ", DescribeRoles(expecting.intent.expected),
             ", and met ", met.Who());
}

}  // namespace

std::string DescribeRoles(Roles roles) {
  std::string text;
  for (const auto& [role, name] : kRoleNames) {
    if ((roles & AnyOf(role)) != 0) text += Cat(text.empty() ? "" : " or ", name);
  }
  return text.empty() ? "process of unknown role" : text;
}

std::string OwnRelease() { return SHEAF_RELEASE; }

std::string Hello::Who() const {
  return name.empty() ? Cat("a ", DescribeRoles(AnyOf(role))) : Cat(DescribeRoles(AnyOf(role)), " ", name);
}

std::optional<Refusal> CheckHello(const Hello& own, const Hello& peer, uint32_t catalog_level) {
  using enum Refusal::Kind;
  if (own.highest_level < peer.lowest_level || peer.highest_level < own.lowest_level) {
    return Refusal{kOtherLevel, peer, Cat(Levels(peer), ", but ", Levels(own), ": upgrade the older one")};
  }
  if (peer.role == Role::kController && peer.highest_level < catalog_level) {
    return Refusal{kOtherLevel, peer,
                   Cat(Levels(peer), ", and ", own.Who(), " needs controllers of level ", catalog_level,
                       ": upgrade it, as the changelog says")};
  }
  if (own.cluster.Contradicts(peer.cluster)) {
    return Refusal{kAnotherCluster, peer,
                   Cat("another cluster: ", peer.Who(), " belongs to ", peer.cluster.ToString(), ", and ",
                       own.Who(), " to ", own.cluster.ToString())};
  }
  if (Disappoints(peer, own)) return Refusal{kWrongRole, peer, WrongRole(peer, own)};
  if (Disappoints(own, peer)) return Refusal{kWrongRole, peer, WrongRole(own, peer)};
  if (!peer.refusal.empty()) return Refusal{kCertificate, peer, peer.refusal};
  return std::nullopt;
}

}  // namespace sheaf
