// Bounds what all of a server's readers can make it hold by sending slowly, or by not reading.
#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <utility>

namespace sheaf {

class MemoryBudget {
 public:
  // Each holder has this much of its own, so ordinary traffic is never counted or refused.
  static constexpr size_t kFreeBytes = size_t{256} << 10;

  explicit MemoryBudget(size_t bytes) : limit_(bytes) {}

  bool used_up() const { return used_ >= limit_; }

  // One holder's part. Not thread-safe. With no budget it takes anything.
  class Share {
   public:
    Share() = default;
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { Hold(0); }

    void Join(std::shared_ptr<MemoryBudget> budget) { budget_ = std::move(budget); }
    bool is_counted() const { return counted_ > 0; }
    // Whether it is counted, and half of the budget is gone.
    bool is_needed() const { return is_counted() && budget_->used_ >= budget_->limit_ / 2; }
    // False, with no change, if this is more than before and the others have used the budget up.
    bool Hold(size_t bytes) {
      const size_t counted = bytes > kFreeBytes ? bytes - kFreeBytes : 0;
      if (counted == counted_ || !budget_) return true;
      if (counted > counted_ && budget_->used_ - counted_ >= budget_->limit_) return false;
      budget_->used_ += counted - std::exchange(counted_, counted);
      return true;
    }

   private:
    std::shared_ptr<MemoryBudget> budget_;
    size_t counted_ = 0;
  };

 private:
  const size_t limit_;
  std::atomic<size_t> used_ = 0;
};

}  // namespace sheaf
