#include "control/outsiders.h"

#include <algorithm>
#include <utility>

namespace sheaf {
namespace {

// A refused node asks again after kHeartbeatHold.
constexpr Duration kRememberFor = 5s;
constexpr size_t kHistoryIdDigits = 16;

}  // namespace

bool Outsiders::Note(const std::string& name, Node node) {
  return nodes_.insert_or_assign(name, std::move(node)).second;
}

void Outsiders::Advance(Time now) {
  std::erase_if(nodes_, [&](const auto& entry) { return now - entry.second.heard > kRememberFor; });
}

void Outsiders::Describe(RecoveryStatus& status) const {
  status.foreign = refused_;
  for (const auto& [name, node] : nodes_) {
    if (node.refusal.code() == kOtherCluster) {
      status.foreign.push_back({name, node.refusal.message()});
      continue;
    }
    const std::string id = HistoryId(node.stamp.ballot());
    auto history = std::ranges::find(status.other_histories, id, &OtherHistory::id);
    if (history == status.other_histories.end()) history = status.other_histories.insert(history, {.id = id});
    history->version = std::max(history->version, node.stamp.published);
    history->nodes.push_back(name);
  }
}

std::string HistoryId(Ballot ballot) { return Uid{ballot.term, 0}.ToString().substr(0, kHistoryIdDigits); }

}  // namespace sheaf
