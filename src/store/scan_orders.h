// The order in which a table's rows are sent to other nodes.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

namespace sheaf {

// Each node's index has its own secret order, so a scan goes by ID, and any peer can take it over. Sorting
// for every chunk would be too slow: the sorted IDs are kept here until a scan has reached their end.
// Thread-safe.
class ScanOrders {
 public:
  using Ids = std::shared_ptr<const std::vector<uint64_t>>;

  Ids FindOrMake(uint64_t name, const auto& make) {
    const std::scoped_lock lock(mutex_);
    if (!orders_.contains(name) && orders_.size() == kMostOrders) orders_.clear();
    Ids& ids = orders_[name];
    if (ids == nullptr) ids = make();
    return ids;
  }

  void Forget(uint64_t name) {
    const std::scoped_lock lock(mutex_);
    orders_.erase(name);
  }

 private:
  static constexpr size_t kMostOrders = 4;  // Scans that are given up leave theirs behind.

  std::mutex mutex_;
  std::map<uint64_t, Ids> orders_;
};

}  // namespace sheaf
