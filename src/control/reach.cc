#include "control/reach.h"

#include <algorithm>
#include <utility>

namespace sheaf {
namespace {

constexpr Duration kRetryInterval = 2s;
constexpr uint32_t kMissesThatCount = 3;
// Each call costs a handshake, and a new leader has every node's own to serve as well.
constexpr size_t kMostInFlight = 8;
constexpr size_t kMostNamed = 5;

// A small cluster's leader can afford more handshakes for each node.
Duration CheckInterval(size_t nodes) {
  return std::clamp<Duration>(static_cast<int64_t>(nodes) * 100ms, 10s, 30s);
}

}  // namespace

std::vector<AddressCheck> Reach::TakeDue(const Fleet& fleet) {
  std::erase_if(nodes_, [&](const auto& node) {
    return !node.second.in_flight && !fleet.nodes().contains(node.first);
  });
  std::vector<std::pair<Time, AddressCheck>> due;
  for (const auto& [name, heard] : fleet.nodes()) {
    if (heard.process == 0 || (!fleet.IsUp(name) && !fleet.HasDisowned(name))) continue;
    Node& node = nodes_[name];
    if (node.in_flight) continue;
    if (node.process != heard.process) node = {.process = heard.process};
    if (node.due <= fleet.now()) due.push_back({node.due, {{name, heard.address, {}}, heard.process}});
  }
  std::ranges::stable_sort(due, {}, &std::pair<Time, AddressCheck>::first);
  std::vector<AddressCheck> checks;
  for (auto& [since, check] : due) {
    if (in_flight_ == kMostInFlight) break;
    ++in_flight_;
    nodes_.at(check.node.name).in_flight = true;
    checks.push_back(std::move(check));
  }
  return checks;
}

void Reach::OnChecked(const AddressCheck& check, const Result<ProcessToken>& answer, Fleet& fleet) {
  const auto found = nodes_.find(check.node.name);
  // It may have been taken from an earlier leader.
  if (found == nodes_.end() || !std::exchange(found->second.in_flight, false)) return;
  --in_flight_;
  Node& node = found->second;
  const bool reached = answer.ok() && answer->name == check.node.name;
  node.misses = reached || !fleet.IsUp(check.node.name) ? 0 : node.misses + 1;
  if (node.misses <= 1) {
    node.answers_before = answers_;
    node.blamed_since.reset();
  } else if (answers_ > node.answers_before && !node.blamed_since) {
    node.blamed_since = fleet.now();
  }
  if (node.misses == 1) CallAnotherSoon(fleet);
  if (reached) {
    ++answers_;
    node.has_answered = true;
    fleet.OnAddressAnswered(check.node.name, check.process, answer->draw);
  }
  node.due = fleet.now() +
             (reached && !fleet.HasDisowned(check.node.name) ? CheckInterval(nodes_.size()) : kRetryInterval);
}

void Reach::CallAnotherSoon(const Fleet& fleet) {
  const auto other = std::ranges::find_if(nodes_, [&](const auto& each) {
    return each.second.has_answered && each.second.misses == 0 && fleet.IsUp(each.first);
  });
  if (other != nodes_.end()) other->second.due = fleet.now();
}

void Reach::OnRouterCalled(const std::string& name, bool answered) {
  if (answered) {
    router_misses_.erase(name);
  } else {
    ++router_misses_[name];
  }
}

const Reach::Node* Reach::Find(const std::string& name, const Fleet& fleet) const {
  const auto node = nodes_.find(name);
  const bool is_live =
      node != nodes_.end() && fleet.IsUp(name) && fleet.nodes().at(name).process == node->second.process;
  return is_live ? &node->second : nullptr;
}

bool Reach::IsUnreached(const std::string& name, const Fleet& fleet) const {
  const Node* node = Find(name, fleet);
  return node != nullptr && node->misses >= kMissesThatCount &&
         (answers_ > 0 || fleet.LiveReport(name)->misses_are_faults);
}

std::optional<Duration> Reach::UnreachedFor(const std::string& name, const Fleet& fleet) const {
  const Node* node = Find(name, fleet);
  if (node == nullptr || !node->blamed_since || node->misses < kMissesThatCount) return std::nullopt;
  return fleet.now() - *node->blamed_since;
}

bool Reach::Answers(const std::string& name, const Fleet& fleet) const {
  if (!fleet.IsUp(name) || IsUnreached(name, fleet)) return false;
  if (answers_ == 0 || fleet.nodes().at(name).process == 0) return true;
  const Node* node = Find(name, fleet);
  return node != nullptr && node->has_answered;
}

std::string Reach::DescribeUnreached(const Fleet& fleet) const {
  std::vector<std::string> unreached;
  for (const auto& [name, node] : nodes_) {
    if (node.misses >= kMissesThatCount && Find(name, fleet) != nullptr)
      unreached.push_back(Cat(name, " at ", fleet.nodes().at(name).address));
  }
  for (const auto& [name, misses] : router_misses_) {
    if (misses >= kMissesThatCount && fleet.RouterSilentFor(name) < kRouterSilence &&
        fleet.routers().contains(name)) {
      unreached.push_back(Cat(name, " at ", fleet.routers().at(name).last.router.address));
    }
  }
  if (unreached.empty()) return {};
  const size_t count = unreached.size();
  unreached.resize(std::min(count, kMostNamed));
  return Cat(count, " running servers do not answer the leader at the addresses that they advertise: ",
             JoinNames(unreached), count > kMostNamed ? " and more" : "",
             " (its calls also fail if full-sized packets are lost)");
}

}  // namespace sheaf
