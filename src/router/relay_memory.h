// The memory that a router needs to answer one client's call.
#pragma once

#include <utility>

#include "base/memory_ledger.h"
#include "base/status.h"
#include "batch/lookup.h"

namespace sheaf {

// All models' calls are charged to one account, before their rows are fetched, for as long as this lives.
class RelayMemory final : public AnswerMemory {
 public:
  RelayMemory() = default;
  RelayMemory(const RelayMemory&) = delete;
  RelayMemory& operator=(const RelayMemory&) = delete;
  ~RelayMemory() { Release(); }

  Status Reserve(size_t row_bytes) override {
    Release();
    const size_t bytes = 2 * row_bytes;  // the nodes' replies, and its own
    SHEAF_TRY(account.Take(bytes, /*is_large=*/bytes > kLargeBytes));
    bytes_ = bytes;
    return {};
  }

 private:
  static constexpr size_t kLargeBytes = size_t{1} << 20;

  void Release() { account.Count(-static_cast<ptrdiff_t>(std::exchange(bytes_, 0))); }

  static inline constinit MemoryAccount account;
  size_t bytes_ = 0;
};

}  // namespace sheaf
