// What one gRPC connection makes the router hold: its requests, and its answers until they are sent.
#pragma once

#include <memory>
#include <mutex>
#include <utility>

#include "base/status.h"
#include "net/memory_budget.h"

namespace sheaf {

// A connection that has reached its limit gets no more, but one answer may take it past that, if the server
// has the memory. They share the total as MemoryBudget says.
struct GrpcMemoryLimits {
  MemoryPart connection{.most_bytes = size_t{256} << 20, .one_in = 8};
  MemoryPart total{.most_bytes = size_t{1} << 30, .one_in = 2};
};

// Any thread may use it.
class Holdings {
 public:
  // Added for each call, lookup or reply, so that tiny ones are bounded too.
  static constexpr size_t kUpkeepBytes = 1024;

  Holdings(std::shared_ptr<MemoryBudget> budget, MemoryPart most, std::string_view name,
           std::string_view host)
      : most_(most) {
    share_.Join(std::move(budget), name, host);
  }

  // Some of those bytes, until it is destroyed. One thread at a time.
  class Charge {
   public:
    explicit Charge(std::shared_ptr<Holdings> holdings) : holdings_(std::move(holdings)) {}
    Charge(const Charge&) = delete;
    Charge& operator=(const Charge&) = delete;
    ~Charge() { Force(0); }

    // kOverloaded, with no change, if that is more than before and there is no room.
    Status Set(size_t bytes) {
      if (bytes != bytes_) SHEAF_TRY(holdings_->Change(bytes_, bytes));
      bytes_ = bytes;
      return {};
    }
    // For fewer bytes, or those that are already there.
    void Force(size_t bytes) {
      if (bytes == bytes_) return;
      const std::lock_guard lock(holdings_->mutex_);
      holdings_->share_.Hold(holdings_->held_ += bytes - std::exchange(bytes_, bytes));
    }

   private:
    std::shared_ptr<Holdings> holdings_;
    size_t bytes_ = 0;
  };

 private:
  Status Change(size_t from, size_t to) {
    const std::lock_guard lock(mutex_);
    if (to > from && held_ - from >= most_.bytes()) {
      return Error(Code::kOverloaded, "this connection has ", held_ >> 20,
                   " MiB of unanswered requests and unread replies");
    }
    SHEAF_TRY(share_.TryHold(held_ - from + to));
    held_ += to - from;
    return {};
  }

  const MemoryPart most_;
  std::mutex mutex_;
  MemoryBudget::Share share_;  // guarded by mutex_
  size_t held_ = 0;            // guarded by mutex_
};

}  // namespace sheaf
