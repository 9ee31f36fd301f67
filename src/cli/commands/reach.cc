#include "cli/commands/reach.h"

#include <algorithm>
#include <vector>

#include "net/greeting.h"

namespace sheaf {
namespace {

constexpr Duration kPatience = 2s;
constexpr size_t kMostNamed = 10;

}  // namespace

std::vector<std::string> NameThoseThatAnswer(std::vector<std::string> addresses, const Security& security) {
  const std::vector<Result<Hello>> hellos = GreetAll(addresses, security, kPatience);
  for (size_t i = 0; i < addresses.size(); ++i) {
    if (hellos[i].ok()) addresses[i] = hellos[i]->name;
  }
  return addresses;
}

std::optional<std::string> CheckLeadersLevel(const std::string& leader,
                                             const std::vector<std::string>& controllers,
                                             const Security& security) {
  for (const Result<Hello>& hello : GreetAll(controllers, security, kPatience)) {
    if (!hello.ok() || hello->name != leader || hello->highest_level >= kHighestLevel) continue;
    return Cat("the leader, ", leader,
               ", runs an older release, and cannot say which other servers do: upgrade it");
  }
  return std::nullopt;
}

Status CheckStopped(const ClusterStatus& status, const Security& security, std::vector<std::string> lost) {
  for (const OtherHistory& history : status.recovery.other_histories)
    std::erase_if(lost, [&](const std::string& name) { return Lists(history.nodes, name); });
  for (const ForeignNode& refused : status.recovery.foreign) std::erase(lost, refused.name);
  std::vector<std::string> addresses;
  for (const NodeStatus& each : status.nodes) {
    if (each.up) std::erase(lost, each.node.info.name);
    if (Lists(lost, each.node.info.name)) addresses.push_back(each.node.info.address);
  }
  std::vector<std::string> running = NameThoseThatAnswer(addresses, security);
  std::erase_if(running,
                [&](const std::string& name) { return Lists(addresses, name) || !Lists(lost, name); });
  if (running.empty()) return {};
  return Error(Code::kConflict,
               "these nodes are running, though the leader does not hear them: ", JoinNames(running),
               ". Mend the network, or stop them before you accept their loss");
}

std::optional<std::string> CheckReach(const ClusterStatus& status, const Security& security) {
  std::vector<NodeInfo> servers;
  for (const RouterStatus& router : status.routers) {
    if (router.up) servers.push_back(router.last.router);
  }
  for (const NodeStatus& node : status.nodes) {
    if (node.up) servers.push_back(node.node.info);
  }
  std::vector<std::string> addresses(servers.size());
  std::ranges::transform(servers, addresses.begin(), &NodeInfo::address);
  const std::vector<Result<Hello>> hellos = GreetAll(addresses, security, kPatience);

  size_t missed = 0;
  std::string names;
  for (size_t i = 0; i < servers.size(); ++i) {
    if ((hellos[i].ok() && hellos[i]->name == servers[i].name) || ++missed > kMostNamed) continue;
    const std::string why =
        hellos[i].ok() ? Cat(hellos[i]->Who(), " answers there") : std::string(hellos[i].status().message());
    names += missed == 1 ? Cat(servers[i].name, " at ", servers[i].address, " (", why, ")")
                         : Cat(", ", servers[i].name, " at ", servers[i].address);
  }
  if (missed == 0) return std::nullopt;
  if (missed > kMostNamed) names += Cat(" and ", missed - kMostNamed, " more");
  return Cat("this host cannot reach ", missed, " of the ", servers.size(), " servers that are up: ", names,
             ". Unless a firewall keeps this host from them, check their `advertise` setting");
}

}  // namespace sheaf
