// Large, long-lived memory that is read at random.
#pragma once

#include <cstddef>
#include <utility>

#include "sheaf/status.h"

namespace sheaf {

inline constexpr size_t kHugePageBytes = size_t{2} << 20;

// Zeroed memory straight from the kernel, already faulted in. Each whole 2 MiB is a huge page where the
// kernel has one; the rest is ordinary pages, so nothing is wasted. Allocating and freeing take time: keep
// both off serving threads.
class HugeMemory {
 public:
  HugeMemory() = default;
  HugeMemory(HugeMemory&& other) noexcept
      : data_(std::exchange(other.data_, nullptr)), size_(std::exchange(other.size_, 0)) {}
  HugeMemory& operator=(HugeMemory other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~HugeMemory();

  // kNoSpace if the kernel refuses.
  static Result<HugeMemory> Allocate(size_t size);

  std::byte* data() const { return data_; }
  size_t size() const { return size_; }

 private:
  std::byte* data_ = nullptr;
  size_t size_ = 0;
};

}  // namespace sheaf
