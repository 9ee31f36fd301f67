// The calls that one serving thread puts off, so that smaller ones need not wait behind them. It owns no
// clock.
#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <utility>

namespace sheaf {

// A call is large if it has over twice the usual number of IDs. Those are served in order, once the thread
// has answered the others that it has read, and it looks at its sockets between them. They cannot starve: in
// each round they get as many IDs as the others have just had, and at least one call.
template <class Call>
class LargeCalls {
 public:
  // For each call, as it is read. Unless it is large, it is to be served at once.
  bool IsLarge(size_t ids) {
    const bool is_large = ids >= kLeastIds && ids * kMemory > 2 * recent_ids_;
    recent_ids_ += ids - (recent_ids_ / kMemory);
    if (!is_large) others_ids_ += ids;
    return is_large;
  }

  // Returns whether it is the first, so that a round must be arranged.
  bool PutOff(Call call, size_t ids) {
    if (waiting_.empty()) others_ids_ = 0;
    waiting_.emplace_back(std::move(call), ids);
    return waiting_.size() == 1;
  }

  // Returns whether another round is needed. A call for which `serve` returns false waits for Unblock().
  template <class Serve>
  bool ServeRound(const Serve& serve) {
    while (!waiting_.empty()) {
      auto [call, ids] = std::move(waiting_.front());
      waiting_.pop_front();
      if (!serve(call)) {
        blocked_.emplace_back(std::move(call), ids);
        continue;
      }
      others_ids_ -= std::min(others_ids_, ids);
      if (others_ids_ == 0) break;
    }
    return !waiting_.empty();
  }
  // Returns whether a round must be arranged.
  bool Unblock() {
    const bool was_empty = waiting_.empty();
    for (; !blocked_.empty(); blocked_.pop_back()) waiting_.push_front(std::move(blocked_.back()));
    return was_empty && !waiting_.empty();
  }
  bool has_blocked() const { return !blocked_.empty(); }
  bool empty() const { return waiting_.empty(); }

 private:
  static constexpr size_t kLeastIds = 1024;  // fewer hold nobody up for long
  static constexpr size_t kMemory = 64;      // calls

  std::deque<std::pair<Call, size_t>> waiting_;
  std::deque<std::pair<Call, size_t>> blocked_;
  size_t recent_ids_ = 0;  // of the last kMemory calls
  size_t others_ids_ = 0;  // since the last round
};

}  // namespace sheaf
