// Bounds what all of a server's readers can make it hold by sending slowly, or by not reading.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <memory>
#include <string_view>

#include "base/clock.h"
#include "base/memory_ledger.h"
#include "base/status.h"

namespace sheaf {

// Whoever takes from it must leave room in proportion: a holder as much as it then has, and a caller a
// sixteenth of what all its holders have. So a refusal falls on those that have most, and not on whoever asks
// next. A holder weighs at most a third of the budget, and only the server's memory bounds the rest of it.
class MemoryBudget {
 public:
  // Each holder has this much outside the budget, so ordinary traffic is refused only for want of memory.
  static constexpr size_t kFreeBytes = size_t{256} << 10;

  // By default, only the server's memory bounds it.
  explicit MemoryBudget(MemoryPart part = {}) : part_(part) {}

  // Or has just refused somebody.
  bool used_up() const;

  // One holder's part. Not thread-safe. With no budget it takes anything.
  class Share {
   public:
    Share() = default;
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { Hold(0); }

    // A caller is a certificate's name on one host.
    void Join(std::shared_ptr<MemoryBudget> budget, std::string_view name = {}, std::string_view host = {});
    bool is_counted() const { return held_ > kFreeBytes; }
    // Whether it is counted, and half of the budget is gone, or the server's memory.
    bool is_needed() const {
      return is_counted() && (budget_->used_ >= budget_->part_.bytes() / 2 || budget_->used_up());
    }
    // Whether the server has the memory for so many more bytes. Any thread, once it has joined.
    Status CheckRoom(size_t bytes, bool is_large) const {
      return budget_ ? budget_->account_.Check(bytes, is_large) : Status();
    }
    // kOverloaded, with no change, if this is more than before, and would leave the others too little or the
    // server lacks the memory.
    Status TryHold(size_t bytes);
    // Whether or not it fits.
    void Hold(size_t bytes) {
      if (bytes == held_ || !budget_) return;
      budget_->account_.Count(static_cast<ptrdiff_t>(bytes - held_));
      Note(bytes);
    }

   private:
    size_t WeightOf(size_t bytes) const;
    Status CheckShare(size_t bytes) const;
    void Note(size_t bytes);

    std::shared_ptr<MemoryBudget> budget_;
    std::atomic<size_t>* caller_weight_ = nullptr;
    size_t held_ = 0;
    size_t weight_ = 0;
  };

 private:
  const MemoryPart part_;
  std::atomic<size_t> used_ = 0;  // beyond the free bytes
  MemoryAccount account_;         // with them
  std::atomic<Time> refused_at_ = Time::min();
  std::atomic<size_t> weight_ = 0;
  // By the caller's hash, so that counting takes no lock and no memory. Two that collide count as one.
  std::array<std::atomic<size_t>, 1021> caller_weights_{};
};

}  // namespace sheaf
