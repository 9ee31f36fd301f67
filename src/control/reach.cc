#include "control/reach.h"

#include <algorithm>

namespace sheaf {
namespace {

constexpr size_t kMostNamed = 5;

std::string NameSome(std::vector<std::string> names) {
  const size_t count = names.size();
  names.resize(std::min(count, kMostNamed));
  return Cat(JoinNames(names), count > kMostNamed ? " and more" : "");
}

}  // namespace

void Reach::OnChecked(const AddressCheck& check, const Result<ProcessToken>& answer, Fleet& fleet) {
  const bool reached = answer.ok() && answer->name == check.node.name;
  if (!by_leader_.OnEnded(check, reached, fleet) || !reached) return;
  fleet.OnAddressAnswered(check.node.name, check.process, answer->draw);
  if (fleet.HasDisowned(check.node.name)) by_leader_.CallAgainSoon(check.node.name, fleet);
}

std::vector<AddressCheck> Reach::TakeDueForRouters(const Fleet& fleet, const std::vector<NodeInfo>& routers) {
  has_routers_ = !routers.empty();
  const auto is_up = [&](const NodeInfo& router) { return fleet.IsRouterUp(router.name); };
  // A leader whose etcd was lost has yet to learn whether there are routers.
  if (fleet.InElectionGrace() && std::ranges::none_of(routers, is_up)) return {};
  return by_routers_.TakeDue(fleet);
}

void Reach::OnRouterCalled(const std::string& name, bool answered) {
  if (answered) {
    router_misses_.erase(name);
  } else {
    ++router_misses_[name];
  }
}

// If the routers reach no node but the leader does, the fault is likelier to be the routers'.
bool Reach::IsUnreached(const std::string& name, const Fleet& fleet) const {
  if (HiddenFor(name, fleet)) return true;
  return by_leader_.Misses(name, fleet) &&
         (by_leader_.any_answered() || fleet.LiveReport(name)->misses_are_faults ||
          by_routers_.Misses(name, fleet));
}

bool Reach::Answers(const std::string& name, const Fleet& fleet) const {
  if (!fleet.IsUp(name) || IsUnreached(name, fleet)) return false;
  if (has_routers_ && fleet.nodes().at(name).process != 0 && !by_routers_.HasAnswered(name, fleet) &&
      !by_routers_.Misses(name, fleet)) {
    return false;
  }
  return !by_leader_.any_answered() || fleet.nodes().at(name).process == 0 ||
         by_leader_.HasAnswered(name, fleet);
}

std::string Reach::DescribeUnreached(const Fleet& fleet) const {
  std::vector<std::string> unreached;
  for (const auto& [name, node] : fleet.nodes()) {
    if (by_leader_.Misses(name, fleet)) unreached.push_back(Cat(name, " at ", node.address));
  }
  for (const auto& [name, misses] : router_misses_) {
    if (misses >= kMissesThatCount && fleet.RouterSilentFor(name) < kRouterSilence &&
        fleet.routers().contains(name)) {
      unreached.push_back(Cat(name, " at ", fleet.routers().at(name).last.router.address));
    }
  }
  if (unreached.empty()) return {};
  return Cat(unreached.size(),
             " running servers do not answer the leader at the addresses that they advertise: ",
             NameSome(unreached), " (its calls also fail if full-sized packets are lost)");
}

std::string Reach::DescribeHiddenFromRouters(const Fleet& fleet) const {
  std::vector<std::string> hidden;
  for (const auto& [name, node] : fleet.nodes()) {
    if (by_routers_.Misses(name, fleet) && !by_leader_.Misses(name, fleet))
      hidden.push_back(Cat(name, " at ", node.address));
  }
  if (hidden.empty()) return {};
  std::vector<std::string> routers;
  for (const auto& [name, router] : fleet.routers()) {
    if (fleet.IsRouterUp(name)) routers.push_back(name);
  }
  return Cat(hidden.size(), " running nodes answer the leader but no router: ", NameSome(hidden),
             " (called from ", NameSome(routers), ')');
}

}  // namespace sheaf
