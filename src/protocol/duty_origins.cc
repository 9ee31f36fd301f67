#include "protocol/duty_origins.h"

namespace sheaf {

void DutyOrigins::Review(const Catalog& catalog, const std::vector<CopyReport>& reports) {
  decltype(held_) held;
  decltype(owed_) owed;
  for (const CopyReport& copy : reports) {
    if (catalog.FindVersion(copy.identity) == nullptr) continue;
    if (copy.state == CopyState::kHeld) {
      held.emplace(copy.identity, copy.shard);
    } else if (held_.contains({copy.identity, copy.shard})) {
      owed[copy.shard] = DutyOrigin::kLost;
    } else if (const auto before = owed_.find(copy.shard); before != owed_.end()) {
      owed.insert(*before);
    } else if (!has_begun_) {
      owed[copy.shard] = DutyOrigin::kUnknown;
    }
  }
  held_ = std::move(held);
  owed_ = std::move(owed);
  has_begun_ = true;
}

void DutyOrigins::Describe(std::vector<CopyReport>& reports) const {
  for (CopyReport& copy : reports) {
    if (!has_begun_ || copy.state == CopyState::kHeld) continue;
    const auto owed = owed_.find(copy.shard);
    copy.origin = held_.contains({copy.identity, copy.shard}) ? DutyOrigin::kLost
                  : owed != owed_.end()                       ? owed->second
                                                              : DutyOrigin::kNew;
  }
}

}  // namespace sheaf
