// Spreads a new catalog out over time among nodes that share a machine with live lookups.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "base/clock.h"
#include "model/view.h"

namespace sheaf {

// A node spends about a millisecond on each catalog. That is nothing on a machine of its own, but when dozens
// on one machine do it at once, its lookups queue behind them (journal/cut-over-stalls.md).
class CatalogPacer {
 public:
  void OnServing(const NodeInfo& node, Time now) {
    machines_[HostOf(node)].serving_until = now + kServingMemory;
  }

  // Whether a catalog may go to the node now. If so, it is counted as sent.
  bool Admit(const NodeInfo& node, Time now) {
    const auto found = machines_.find(HostOf(node));
    if (found == machines_.end()) return true;
    Machine& paced = found->second;
    const Time waiting_since = paced.waiting.try_emplace(node.name, now).first->second;
    if (now < paced.next && now <= paced.serving_until && now - waiting_since < kLongestWait) return false;
    paced.waiting.erase(node.name);
    if (now >= paced.next) paced.next = std::max(paced.next, now - kBurst) + kInterval;
    return true;
  }

 private:
  static constexpr Duration kInterval = 2ms;
  static constexpr Duration kBurst = 8ms;
  static constexpr Duration kLongestWait =
      1500ms;  // or catalogs that keep coming would starve the last nodes
  static constexpr Duration kServingMemory = 2s;

  // Not the declared machine, since a local cluster declares one for each node.
  static std::string HostOf(const NodeInfo& node) { return node.address.substr(0, node.address.rfind(':')); }

  struct Machine {
    Time serving_until;
    Time next;
    std::map<std::string, Time> waiting;  // by node
  };

  std::map<std::string, Machine> machines_;
};

}  // namespace sheaf
