// Spreads a new catalog out over time among nodes that share a machine with live lookups.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "base/clock.h"

namespace sheaf {

// A node spends about a millisecond on each catalog. That is nothing on a machine of its own, but when dozens
// on one machine do it at once, its lookups queue behind them (journal/cut-over-stalls.md).
class CatalogPacer {
 public:
  void OnServing(const std::string& machine, Time now) {
    machines_[machine].serving_until = now + kServingMemory;
  }

  // Whether a catalog may go to one of the machine's nodes now. If so, it is counted as sent.
  bool Admit(const std::string& machine, Time now) {
    const auto found = machines_.find(machine);
    if (found == machines_.end() || now > found->second.serving_until) return true;
    Time& next = found->second.next;
    if (now < next) return false;
    next = std::max(next, now - kBurst) + kInterval;
    return true;
  }

 private:
  static constexpr Duration kInterval = 2ms;
  static constexpr Duration kBurst = 8ms;
  static constexpr Duration kServingMemory = 2s;

  struct Machine {
    Time serving_until;
    Time next;
  };

  std::map<std::string, Machine> machines_;
};

}  // namespace sheaf
