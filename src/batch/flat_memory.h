// Memory for many small arrays that die together.
#pragma once

#include <array>
#include <memory_resource>

#include "base/cpu.h"

namespace sheaf {

// The first `kBytes` lie in the object itself, and are fetched as it is made. A thread that has slept would
// otherwise miss the processor's caches several times for each array, one miss after another. Nothing is
// freed until it is destroyed.
template <size_t kBytes>
class FlatMemory {
 public:
  FlatMemory() { PrefetchBytes(block_.data(), kBytes); }  // NOLINT(cppcoreguidelines-pro-type-member-init)

  std::pmr::memory_resource* get() { return &resource_; }

 private:
  // Unlike the standard library's, it can draw on the reserve.
  class Heap final : public std::pmr::memory_resource {
    void* do_allocate(size_t bytes, size_t /*alignment*/) override { return ::operator new(bytes); }
    void do_deallocate(void* memory, size_t /*bytes*/, size_t /*alignment*/) override {
      ::operator delete(memory);
    }
    bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }
  };

  Heap heap_;
  std::array<std::byte, kBytes> block_;
  std::pmr::monotonic_buffer_resource resource_{block_.data(), kBytes, &heap_};
};

}  // namespace sheaf
