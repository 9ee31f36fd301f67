// Keeps callers that never finish a handshake from using up a server's descriptors.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>

#include "base/file.h"

namespace sheaf {

// A connection must open before as many newer ones have come as a quarter of the process's open files.
// Otherwise it is closed, so a new caller always finds room. For the loop on which they shake hands.
template <class AnyConnection>
class Lobby {
 public:
  explicit Lobby(size_t files_per_place = 4) : files_per_place_(files_per_place) {}

  void Add(std::weak_ptr<AnyConnection> connection) {
    const size_t most = std::max<size_t>(OpenFileLimit() / files_per_place_, 1);
    for (; !waiting_.empty(); waiting_.pop_front()) {
      const std::shared_ptr<AnyConnection> oldest = waiting_.front().lock();
      if (oldest == nullptr || oldest->open()) continue;
      if (waiting_.size() < most) break;
      oldest->Close();
    }
    waiting_.push_back(std::move(connection));
  }
  bool has_any() const {
    return !std::ranges::all_of(waiting_, [](const auto& weak) { return weak.expired(); });
  }

 private:
  size_t files_per_place_;
  std::deque<std::weak_ptr<AnyConnection>> waiting_;  // oldest first; some have opened or closed since
};

}  // namespace sheaf
