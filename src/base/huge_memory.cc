#include "base/huge_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>

#include "base/bytes.h"
#include "base/status.h"

namespace sheaf {

HugeMemory::~HugeMemory() {
  if (data_ != nullptr) munmap(data_, size_);
}

Result<HugeMemory> HugeMemory::Allocate(size_t size) {
  HugeMemory memory;
  if (size == 0) return memory;
  const size_t page_bytes = getpagesize();
  const size_t mapped = RoundUp(size, page_bytes);

  // Map too much, and trim it to a huge page's boundary.
  void* region =
      mmap(nullptr, mapped + kHugePageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (region == MAP_FAILED) return ErrnoError(Cat("cannot allocate ", size, " bytes"));
  const auto address = reinterpret_cast<uintptr_t>(region);
  const size_t head = RoundUp(address, kHugePageBytes) - address;
  memory.data_ = static_cast<std::byte*>(region) + head;
  memory.size_ = size;
  if (head > 0) munmap(region, head);
  munmap(memory.data_ + mapped, kHugePageBytes - head);

  madvise(memory.data_, mapped, MADV_HUGEPAGE);
  // Plain faults lock only this mapping; MADV_POPULATE_WRITE would hold up every thread that maps memory.
  for (size_t offset = 0; offset < mapped; offset += page_bytes) {
    *static_cast<volatile std::byte*>(memory.data_ + offset) = std::byte{0};
  }
  return memory;
}

}  // namespace sheaf
