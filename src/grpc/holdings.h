// What one gRPC connection makes the router hold: its requests, and its answers until they are sent.
#pragma once

#include <memory>
#include <mutex>
#include <tuple>
#include <utility>

#include "base/status.h"
#include "net/memory_budget.h"
#include "sheaf/lookup.h"

namespace sheaf {

// Whoever has reached one of these gets no more, but one answer may take them past it.
struct GrpcMemoryLimits {
  size_t connection_bytes = size_t{256} << 20;
  size_t total_bytes = size_t{1} << 30;
};
static_assert(GrpcMemoryLimits().connection_bytes + kMaxAnswerBytes < GrpcMemoryLimits().total_bytes,
              "no connection may shut the others out by itself");

// Any thread may use it.
class Holdings {
 public:
  // Added for each lookup or reply, so that tiny ones are bounded too.
  static constexpr size_t kUpkeepBytes = 1024;

  Holdings(std::shared_ptr<MemoryBudget> budget, size_t most_bytes) : most_bytes_(most_bytes) {
    share_.Join(std::move(budget));
  }

  // Some of those bytes, until it is destroyed. One thread at a time.
  class Charge {
   public:
    explicit Charge(std::shared_ptr<Holdings> holdings) : holdings_(std::move(holdings)) {}
    Charge(const Charge&) = delete;
    Charge& operator=(const Charge&) = delete;
    ~Charge() { std::ignore = Set(0); }

    // kOverloaded, with no change, if that is more than before and there is no room.
    Status Set(size_t bytes) {
      SHEAF_TRY(holdings_->Change(bytes_, bytes));
      bytes_ = bytes;
      return {};
    }

   private:
    std::shared_ptr<Holdings> holdings_;
    size_t bytes_ = 0;
  };

 private:
  Status Change(size_t from, size_t to) {
    const std::lock_guard lock(mutex_);
    if (to > from && held_ - from >= most_bytes_) {
      return Error(Code::kOverloaded, "this connection has ", held_ >> 20,
                   " MiB of unanswered requests and unread replies");
    }
    if (!share_.Hold(held_ - from + to))
      return Error(Code::kOverloaded, "gRPC callers' requests and unread replies fill the router's budget");
    held_ += to - from;
    return {};
  }

  const size_t most_bytes_;
  std::mutex mutex_;
  MemoryBudget::Share share_;  // guarded by mutex_
  size_t held_ = 0;            // guarded by mutex_
};

}  // namespace sheaf
