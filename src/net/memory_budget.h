// Bounds what all of a server's readers can make it hold by sending slowly, or by not reading.
#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <utility>

#include "base/memory_ledger.h"
#include "base/status.h"

namespace sheaf {

class MemoryBudget {
 public:
  // Each holder has this much outside the budget, so ordinary traffic is refused only for want of memory.
  static constexpr size_t kFreeBytes = size_t{256} << 10;

  // By default, only the server's memory bounds it.
  explicit MemoryBudget(MemoryPart part = {}) : part_(part) {}

  bool used_up() const {
    return used_ >= part_.bytes() || !account_.Check(kFreeBytes, /*is_large=*/true).ok();
  }

  // One holder's part. Not thread-safe. With no budget it takes anything.
  class Share {
   public:
    Share() = default;
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { Hold(0); }

    void Join(std::shared_ptr<MemoryBudget> budget) { budget_ = std::move(budget); }
    bool is_counted() const { return held_ > kFreeBytes; }
    // Whether it is counted, and half of the budget is gone, or the server's memory.
    bool is_needed() const {
      return is_counted() && (budget_->used_ >= budget_->part_.bytes() / 2 || budget_->used_up());
    }
    // Whether the server has the memory for so many more bytes. Any thread, once it has joined.
    Status CheckRoom(size_t bytes, bool is_large) const {
      return budget_ ? budget_->account_.Check(bytes, is_large) : Status();
    }
    // kOverloaded, with no change, if this is more than before, and the others have used the budget up or the
    // server lacks the memory.
    Status TryHold(size_t bytes) {
      if (bytes <= held_ || !budget_) {
        Hold(bytes);
        return {};
      }
      if (const size_t limit = budget_->part_.bytes();
          bytes > kFreeBytes && budget_->used_ - Counted(held_) >= limit)
        return Error(Code::kOverloaded, "callers' requests and unread replies fill the server's budget of ",
                     limit >> 20, " MiB");
      SHEAF_TRY(budget_->account_.Take(bytes - held_, bytes > kFreeBytes));
      Note(bytes);
      return {};
    }
    // Whether or not it fits.
    void Hold(size_t bytes) {
      if (bytes == held_ || !budget_) return;
      budget_->account_.Count(static_cast<ptrdiff_t>(bytes - held_));
      Note(bytes);
    }

   private:
    static size_t Counted(size_t bytes) { return bytes > kFreeBytes ? bytes - kFreeBytes : 0; }
    void Note(size_t bytes) {
      if (const size_t change = Counted(bytes) - Counted(std::exchange(held_, bytes)); change != 0)
        budget_->used_ += change;
    }

    std::shared_ptr<MemoryBudget> budget_;
    size_t held_ = 0;
  };

 private:
  const MemoryPart part_;
  std::atomic<size_t> used_ = 0;  // beyond the free bytes
  MemoryAccount account_;         // with them
};

}  // namespace sheaf
