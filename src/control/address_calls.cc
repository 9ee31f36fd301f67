#include "control/address_calls.h"

#include <algorithm>
#include <utility>

namespace sheaf {
namespace {

constexpr Duration kRetryInterval = 2s;
// Each call costs a handshake, and a new leader has every node's own to serve as well.
constexpr size_t kMostInFlight = 8;

// A small cluster's leader can afford more handshakes for each node.
Duration CheckInterval(size_t nodes) {
  return std::clamp<Duration>(static_cast<int64_t>(nodes) * 100ms, 10s, 30s);
}

}  // namespace

std::vector<AddressCheck> AddressCalls::TakeDue(const Fleet& fleet) {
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

bool AddressCalls::OnEnded(const AddressCheck& check, bool reached, const Fleet& fleet) {
  const auto found = nodes_.find(check.node.name);
  if (found == nodes_.end() || !std::exchange(found->second.in_flight, false)) return false;
  --in_flight_;
  Node& node = found->second;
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
  }
  node.due = fleet.now() + (reached ? CheckInterval(nodes_.size()) : kRetryInterval);
  return true;
}

void AddressCalls::CallAgainSoon(const std::string& name, const Fleet& fleet) {
  nodes_.at(name).due = fleet.now() + kRetryInterval;
}

void AddressCalls::CallAnotherSoon(const Fleet& fleet) {
  const auto other = std::ranges::find_if(nodes_, [&](const auto& each) {
    return each.second.has_answered && each.second.misses == 0 && fleet.IsUp(each.first);
  });
  if (other != nodes_.end()) other->second.due = fleet.now();
}

const AddressCalls::Node* AddressCalls::Find(const std::string& name, const Fleet& fleet) const {
  const auto node = nodes_.find(name);
  const bool is_live =
      node != nodes_.end() && fleet.IsUp(name) && fleet.nodes().at(name).process == node->second.process;
  return is_live ? &node->second : nullptr;
}

bool AddressCalls::Misses(const std::string& name, const Fleet& fleet) const {
  const Node* node = Find(name, fleet);
  return node != nullptr && node->misses >= kMissesThatCount;
}

std::optional<Duration> AddressCalls::BlamedFor(const std::string& name, const Fleet& fleet) const {
  const Node* node = Find(name, fleet);
  if (node == nullptr || !node->blamed_since || node->misses < kMissesThatCount) return std::nullopt;
  return fleet.now() - *node->blamed_since;
}

bool AddressCalls::HasAnswered(const std::string& name, const Fleet& fleet) const {
  const Node* node = Find(name, fleet);
  return node != nullptr && node->has_answered;
}

}  // namespace sheaf
