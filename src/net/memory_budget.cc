#include "net/memory_budget.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"

namespace sheaf {
namespace {

constexpr Duration kShortAfterRefusal = 1s;
constexpr size_t kMostWeightOneIn = 3;
constexpr size_t kCallerLeavesOneIn = 16;

size_t Counted(size_t bytes) { return bytes - std::min(bytes, MemoryBudget::kFreeBytes); }

}  // namespace

bool MemoryBudget::used_up() const {
  return used_ >= part_.bytes() || Now() < refused_at_.load() + kShortAfterRefusal ||
         !account_.Check(kFreeBytes, /*is_large=*/true).ok();
}

void MemoryBudget::Share::Join(std::shared_ptr<MemoryBudget> budget, std::string_view name,
                               std::string_view host) {
  budget_ = std::move(budget);
  if (!budget_) return;
  auto& weights = budget_->caller_weights_;
  caller_weight_ = &weights[(Mix(Checksum(name)) ^ Checksum(host)) % weights.size()];
}

Status MemoryBudget::Share::TryHold(size_t bytes) {
  if (bytes <= held_ || !budget_) {
    Hold(bytes);
    return {};
  }
  SHEAF_TRY(CheckShare(bytes));
  SHEAF_TRY(budget_->account_.Take(bytes - held_, bytes > kFreeBytes));
  Note(bytes);
  return {};
}

size_t MemoryBudget::Share::WeightOf(size_t bytes) const {
  if (bytes <= kFreeBytes || budget_->part_.most_bytes == SIZE_MAX) return 0;
  return std::min(Counted(bytes), budget_->part_.bytes() / kMostWeightOneIn);
}

Status MemoryBudget::Share::CheckShare(size_t bytes) const {
  const size_t weight = WeightOf(bytes);
  if (weight == 0) return {};
  const size_t limit = budget_->part_.bytes();
  const size_t to_leave = std::max(weight, (*caller_weight_ - weight_ + weight) / kCallerLeavesOneIn);
  if (budget_->weight_ - weight_ + weight + to_leave <= limit) return {};
  budget_->refused_at_ = Now();
  return Error(Code::kOverloaded, "callers' requests and unread replies fill the server's budget of ",
               limit >> 20, " MiB");
}

void MemoryBudget::Share::Note(size_t bytes) {
  const size_t more_bytes = Counted(bytes) - Counted(std::exchange(held_, bytes));
  if (more_bytes == 0) return;
  budget_->used_ += more_bytes;
  const size_t weight = WeightOf(bytes);
  const size_t more_weight = weight - std::exchange(weight_, weight);
  budget_->weight_ += more_weight;
  *caller_weight_ += more_weight;
}

}  // namespace sheaf
